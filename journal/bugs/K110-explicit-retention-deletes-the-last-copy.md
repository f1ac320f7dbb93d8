# K110: An explicit payload retention deleted segments that nobody had promised (partly fixed)

The project's own records named it as a limit. A model's review ranked it as a bug.

**Cause.** A number in `--payload-retention` deleted every older payload outside the share, and the `node.toml` of release 0.5.3 has one. Where the stake kept less than its share, that deleted the last copy.

**Fix.** From the first archived slot on, such a payload waits until two thirds of its segment's slots promise a share. Announcers are not required, since the operator has asked for the deletion.
A stale option then loses nothing that the default keeps for want of a promise. [F710](F710-share-complete-after-key-import.md) covers the staker that retires early.

**Cost.** A node with a number can grow up to its reserve while over a third of the stake promises nothing, and reads each segment's blocks once.

**What still deletes without a promise,** because waiting would break another promise:

| Case | Reason |
| --- | --- |
| The start that lowers an option, and a number at the reserve | They are the remedy for a full disk, which stops the node |
| A number, before the first archived slot | No stake ever promises those, so the option would have no effect under chain version 1 |
| A number in `--block-retention` | It deletes only blocks, and no shipped file has ever set it. Their unpromised payloads stay |

A damaged payload from before the first archived slot and outside a number is still not fetched again. No share has it, so the node might never report `complete` again, for data that its operator has chosen not to keep.

**Test.** `explicit_retention_keeps_unpromised_payloads_until_the_reserve`.
