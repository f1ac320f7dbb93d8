# F173: The devnet checker misjudged a replaced disk and a long pause

A review of commit 6a8709e and of the checker's tolerances found three mistakes.

| Mistake | Fix | Test |
| --- | --- | --- |
| If an external fault with a replaced disk ended before its declared start, it excused lost history in the node's next restart | A status after the fault's declared end closes the excuse | `replaced_disk_excuses_no_loss_in_a_later_restart` |
| The recorder dated a loss after the status that showed it, so the excuse of the first status rarely applied, and a run could fail falsely | Both have the time of the response | None: it was read from the code |
| An external `pause` excused a gap that began 30 s early and ended 30 s late, so a run passed with 60 s unobserved | The gap may exceed the declared length by a slot or 2 s | `gap_in_the_records_is_incomplete_unless_…` |

An external `kill` keeps both tolerances, since a boot takes an unknown time.

**Cost.** A pause that lasts longer than declared makes the run incomplete, until `devnet-merge --fault-time` gives its true times.
