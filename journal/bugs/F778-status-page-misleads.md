# F778: The status page misled in several states

An independent model-run test found it on release 0.6.0.

| It showed | Cause | Now |
| --- | --- | --- |
| No miss and a gain after an outage, while the balance fell | The counts began with the start, but the chain charges for an epoch up to two epochs later | They begin with the epoch before the node's first keys, also in the metrics |
| A green badge without a signing key | It followed only the node's state | It warns unless the keys have no duties |
| No unreachable signer while catching up | The notice needed a head | Only `node_not_current` is left out |
| 0 to 1,191 days of disk, and no warning at 0 | A rate over a minute | No forecast until the status has `growth_measured`, after three hours, and a warning below a week |
| 82 min left for 67 s | Probably a download's first rate. A rerun of 38 s began at an eighth of its rate, but showed no such estimate | A time appears once five polls agree within a factor of 2 |
| `empty` before the payload was due | The head's status as it is | `payload pending` during its slot |
| "problems first", but not the keys that do not sign | The ranking knows only duplicates and misses | The heading says so |
| A raw error in place of the last data | A panel's request failed before the status did | A panel asks for the status first |

**Cost.** A restart counts up to two epochs again.

**Tests.** The last six of `interop/status-page.test.ts`, and `votes_that_an_outage_has_cost_just_before_the_start_are_counted`.
