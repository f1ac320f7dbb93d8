# F205: removing `node_key` during an upgrade makes the signing record a copy

An independent test of the operator's tools removed it on three of four nodes of release 0.4.0, in an outage of 60 slots. After the upgrade they stayed in `intact_evidence`.

A record without a stamp [must be newer](F98-copy-of-record-without-stamp.md) than `node_key`. Ignoring a new `node_key` would also pass a backup that `cp` has written over existing files, which can revert finality. It therefore stays open.
Remove the file after the new release's first start, or run `keys accept-copy`.

`record_without_a_stamp_stays_an_original_after_the_removal_of_the_node_key` is expected to fail.
