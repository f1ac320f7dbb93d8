# F29: slow readers made a holder refuse every large payload

Found by an independent test of history. Sixteen honest nodes with `--download-limit 0.1` each asked for a payload of 10 MB, and
the holder refused all requests of a fast node as busy.

Six such responses filled the upload queue's 64 MiB for minutes. The transport drops its slowest response for a new one at the same
limit, but the queue never handed it one.

The queue now reads one response beyond its limit if others have taken over 6 s. A peer whose slow response was dropped displaces
nobody for 30 s, doubling each time, and leaves 16 MiB free. Without that, slow readers would drop each other's responses and none
would finish.

Cost: a dropped response is sent again from its start, and memory can exceed 64 MiB by the one response that is being read.

Test: `slow_readers_of_large_responses_yield_to_a_fast_one_and_still_finish` in `cassowary-history`.

On the rerun of the first case, on a loaded machine, the fast node fetched all 31 payloads in 20 s.
