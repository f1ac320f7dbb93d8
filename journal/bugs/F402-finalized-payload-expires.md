# F402: A default network forgot every finalized payload

With default options, a payload that its publisher had seen finalized was on no node 9,216 slots later.

**Cause.** One number said both what a node backfills and what it keeps, and its default was 8,192 slots.

| Default | Result |
| --- | --- |
| `all` | Rejected. Earlier releases and the generator have left no old payloads, so no join of those networks would complete, and every joiner would search for ever. |
| Keep all, and backfill whatever peers announce without counting it as missing | Rejected for now. Each joiner would download 340 GB for each year of the chain, and the scheduler would need a second class of items. |
| Keep all, and backfill 8,192 slots (`auto`) | Chosen. A join costs what it did. |

**Cost.** A follower grows by 340 GB a year at the reference load. A payload is on the nodes that were running, or that joined within 8,192 slots, so it is lost if all of those are replaced. Spreading old payloads over the nodes would solve both.

**Tests.** `default_retention_keeps_every_payload_of_a_follower`, `default_joiner_completes_beside_peers_without_old_payloads`.
