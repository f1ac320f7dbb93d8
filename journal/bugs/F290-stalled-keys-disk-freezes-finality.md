# F290: a node whose keys disk stalls says `synced` with old finality

An independent test of the core froze only the file system of a follower's keys directory. After 130 slots its finality was four epochs late and its optimistic update 100 slots old, and its health was still 200. Release 0.4.0 has this too.

**Cause.** Finality is reported only once the floor is durable. The snapshot's expiry counted a payload that waited for the disk, but not finality.

**Fix.** The snapshot also expires once finality has waited for the four slots that a checkpoint limit can take, and two more (at least 5 s). The API then answers 503 until the disk returns.

**Test.** `a_snapshot_expires_six_slots_after_a_stalled_disk_has_held_back_finality`. In the rerun on processes, the node was `stalled`.

**Cost.** Such a node no longer serves its head, which was right.
