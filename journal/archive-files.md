# Archive files

**Problem.** With shares no node has all of history, and a copy of a data directory is tied to one node and one storage format. Operators need a backup that several nodes can fill, and that a node can load without trusting it.

**Design.** One file for each finished period, whose items are the responses of backfill. The import is then backfill without a network: the same verifiers, and the same writes. A finished period's items are the same under every later anchor, so a file never expires.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where the index is | At the start. The export lists its items first, and fills in their lengths last | At the end, a truncated file would lose all of its items. Without an index, a resumed import would read every stored item again |
| Checksums beside the proofs | A CRC-32 for each item | Without them a flipped bit reads as a forgery, and an export could not check an item whose records the node lacks |
| An existing file | The export merges into it | Replacing it would delete the items that the node has pruned since. Skipping it would leave it incomplete |
| A bad item | The import stores the others, and then fails | Stopping there would let one bit cost a period |
| The unfinished period | Not exported | Its chunks have no branch yet, so a later anchor could not verify them. Every node has these slots |
| A running node | Refused, as by `history verify` | An export through the API needs no stop, but no route serves chunks. Not tried |

**Measured** once, on a development build, a busy machine and tmpfs: the export of two periods with 409 MB took 2.4 s.

**Limits.** An import does not raise the node's share, so the node prunes what others announce. Payloads are not compressed.
