# F205: removing `node_key` during an upgrade makes the signing record a copy

An independent test of the operator's tools removed it on three of four nodes of release 0.4.0, in an outage of 60 slots. After the upgrade they stayed in `intact_evidence`.

A record without a stamp [had to be newer](F98-copy-of-record-without-stamp.md) than `node_key`. If that file was created after the record's last write, `validator_keys.json` now takes its place. A backup that overwrites neither
is [detected by its slot](F202-rollback-without-a-trace.md).

Test: `record_without_a_stamp_stays_an_original_after_the_removal_of_the_node_key`. In the rerun on processes, finality resumed after 88 slots, as without the removal.

The record still counts as a copy without `validator_keys.json`, if that file was edited in the same outage, or if the file system has no birth times.
