# F227: the status says that no validator signs while they vote beside a stalled disk

An independent test of the core found it, together with [F226](F226-source-before-its-blocks.md). With the data disk frozen, the status counted all validators as `node_not_current`, and their votes went on.

## Cause

The API took an expired snapshot for a head thread that does not respond. A payload that waits for the disk also expires it.

## Fix

The signing status has its own expiry time. It follows the snapshot's only once the signing record waits for the data disk too.

Test: `validators_that_sign_beside_a_stalled_disk_are_reported_as_signing`. In the rerun on processes, the status had no head and counted no validator as not signing, while their votes went on.
