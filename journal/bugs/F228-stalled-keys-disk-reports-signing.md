# F228: the status says that validators sign while the disk of their keys stalls

An independent test of the fix for [F227](F227-stalled-disk-hides-signing.md) found it. With both directories on one frozen file system, no vote left the node, and `not_signing_count` stayed 0.

## Cause

That fix expired the signing status only when a source waited for the data disk. Nothing measured how long the signing record had waited for its own disk.
The API also ignored the expiry while the snapshot was current, as it is when only the keys disk stalls.

## Fix

The signing status expires once a write of the record has waited for two slots, and at least 5 s, whatever the snapshot's state. The reason is `node_not_current`, even if the node is `synced`.

Tests: `the_signing_status_expires_two_slots_after_a_stalled_disk_has_held_back_the_record` and `validators_of_a_synced_node_with_a_stalled_keys_disk_are_not_signing`.
In the rerun on processes with 500 ms slots, the count was 64 of 64 from 6 s after the freeze, and 0 after the thaw. With the keys on another disk, it was 0 until the votes stopped.
