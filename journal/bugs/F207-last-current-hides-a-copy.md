# F207: a kill can hide that a record without a stamp is a copy

An independent test of the operator's tools found it by reading. A node that was restored from a backup of release 0.4.0 could write `last_current` before the record's first stamp.
After a kill between them, the newer file made the record [pass for an original](F98-copy-of-record-without-stamp.md).

`last_current` now waits until that stamp is durable, which delays it by one fsync, once. Test: `copy_is_marked_durably_before_last_current_is_written`.
In a run on processes, each write of the record was delayed by 12 s, and the node was killed once it was current. It had written no file of the directory, and its next start found a copy. Release 0.5.0 passes that run too, so only the unit test shows the bug.
