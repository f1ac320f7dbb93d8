# F831: A rerun of `history export` kept a file without syncing it (fixed)

An independent model-run test found it (`kept_export_file_is_not_synced`), as one case of F717: the file was gone after exit code 0 and a power loss.

**Cause.** A run that was killed between its rename and the sync of the directory left a complete file, which the rerun trusted.

**Fix.** A kept file and its directory are synced too, which costs two syncs a period.

**Test.** Only that check, which cuts the power of a real file system. The project's tests cannot observe the syncs of a command.
