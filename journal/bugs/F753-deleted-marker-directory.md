# F753: a node did not see the consent after its marker directory was deleted

A model-labelled review found it, and reproduced it by deleting the directory, as systemd's `RemoveIPC` does. `keys accept-copy` succeeded without an effect, and the next restart counted as a reboot.

**Cause.** The node kept the unlinked files open. The command also chose its directory by whether `/run/cassowary` existed at that time.

**Fix.** Each write of a marker opens it by its path, and creates the directory if needed. If that fails, as without a free descriptor, the last file is written. The consent is looked for by path, in both directories.

**Cost.** About 15 system calls on a tmpfs for each marker write.

**Test.** `running_node_reads_the_consent_and_keeps_its_marker_after_their_directory_was_deleted`.
