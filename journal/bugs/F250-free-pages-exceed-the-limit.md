# F250: Free heap pages took a flooded node beyond 256 MiB

The scenario `floods/combined` found it on 0.5.1, with peaks of 261 and 258 MiB in two of eight runs.

**Cause.** In a run that reached 245 MiB, about 180 were allocated, 22 were code, and the rest was free pages in glibc's arenas. A heap profile showed no pool beyond its limit. The free pages grow back by up to 9 MiB in 100 ms. Only the API trimmed them: every 200 ms, on its low-priority threads, and never during a flood of peers alone.

**Fix.** One thread of the node measures the process, every 20 ms while it is over its budget. It trims once the process has grown by an eighth of its distance to the limit, or at least 4 MiB. The API's own trimming is gone.

**Test.** `free_pages_of_several_threads_do_not_add_up_beyond_the_limit`. Without the trim, 291 MiB stay resident.

**Rerun** of `floods/combined` on a busy machine, with the server's peak in MiB:

| Cores | 0.5.1 | With the fix |
| --- | --- | --- |
| 8 | 258, 245, both beside a sampler of the heap | 234, 225 |
| 4 | 227, 232 | 224, 222 |

256 MiB remains a tested limit: the pools' guarantees add up to more.

**Cost.** One wake-up a second. A trim under that flood takes about 20 ms of that thread and locks one arena at a time. The time from a slot's start to the vote showed no change beyond the noise of these runs.
