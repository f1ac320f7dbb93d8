# F729: a restart lost votes

Found by `clean_restart_loses_votes` and `signer_restart_drops_imported_votes`.

**Recorded, but not sent.** A node that stopped between a vote's write and its aggregation lost the vote, since the record forbids a second signature. A pause and a signer's restart did the same.

| Option | Result |
| --- | --- |
| Send everything before a clean exit | Not built. It misses a kill, and the node's later turns as an aggregator |
| Allow a second signature of equal data | Not built. A hostile node of a signer could name a key that has signed other data |
| Keep the signed votes in the tmpfs | Not built. A vote may leave only if its claim has become durable, which two files do not show |
| **Keep the signed votes of three slots in the record** | Chosen. One write holds the claim and the vote, so a later process may always repeat it |

The first version also repeated a vote after a restart with other upgrades, where its signature is invalid and gets the node banned. A stored vote now has its signing root (`a_vote_that_was_signed_under_other_upgrades_is_not_sent_after_a_restart`).

Cost: each write grows by 4 bytes for each of those votes, and about 280 for each subnet. Release 0.6.0 cannot read a record that has votes.

**A second restart.** With that fix, the check still lost the votes of one downtime. A process had renewed the marker, and stopped before it cast them. The record's bounds now show which recent votes are uncast.

**Keys without an index.** The key file has no index for an imported or deposited key, so a restarted signer first named only the others. Its nodes requested the overdue votes for those, and a signer signs one request in a slot. Nodes now take the indices from their registry, and send their first report together with them.

Tests: `votes_of_a_downtime_are_cast_although_a_process_has_stopped_before_it_cast_them`, `votes_that_were_recorded_but_not_sent_are_sent_after_a_restart_or_a_pause`, `a_vote_that_no_node_has_received_is_sent_after_a_restart`, `stake_is_unknown_until_the_signer_names_its_keys_and_includes_those_without_an_index`.
