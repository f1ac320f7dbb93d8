# F741: an export turned a fence into a vote

Found by `exported_history_halts_network`: keys that moved in a stall after a reboot never voted again, also after `keys accept-copy`.

The export covered possibly lost votes with an invented one, whose source no chain had justified. The import stored that source for ever.

| Option | Result |
| --- | --- |
| Leave the fence out, since an import sets its own | Another client has no fence, and could sign a surround vote |
| A field of our own | EIP-3076's readers may refuse unknown fields |
| **A second vote with a fixed `signing_root`** | Valid EIP-3076. Other tools take it for a vote, and this one for a fence |

Cost: one more entry for each fenced key. A file that release 0.6.0 has exported still has the invented vote, which nothing distinguishes.

Tests: `an_exported_fence_can_be_lifted_but_a_signed_source_cannot`, `a_fence_is_read_as_a_fence_and_is_a_vote_without_its_signing_root`.
