# F717: A power loss turned a confirmed stream into a `.partial` file again

**Found by** an independent model-run test, `completed_stream_is_not_synced`.

**Cause.** A reader was killed between the rename and the sync of the directory. The rerun found the final name, and confirmed it without a sync.

**Fix.** It syncs the directory then too.

**Cost.** One sync for each payload of a complete stream that is read again.

**Test.** Only that check, since the fault needs a power loss of a real file system.
