# F1010: the marker of keys that never signed there skips a copy's wait

Fixed. An independent model-run test restored `validator_keys.json` alone, and then the whole directory. The second start signed beside its cut-off original, and was slashed.

**Cause.** Any recent marker at the path proved a restore in place ([K7](K7-duplicate-signs-before-detection.md)), unless one bit said that its record was a waiting copy. Keys without a record, stopped duplicates and other keys did not set that bit.

**Fix.** The marker now has to prove the opposite. The low 64 bits of a record's ID hold the checksum of its key table while every key in it is active and not suspect, and 0 otherwise. Each write updates them, and only the high bits identify the record. A restore is in place only if that checksum is the restored table's.

Setting the bit for more states was rejected on paper. It changes only at a fence, so a node that began without a record would have kept it until its next reboot, and it cannot tell other keys.

**Cost.** A restore in place waits like a copy if the keys have changed since the backup, or if the record has a removed or exported key. So does one before the first write of this version.

**Test.** `copy_that_replaces_its_keys_without_a_record_or_other_keys_waits`.
