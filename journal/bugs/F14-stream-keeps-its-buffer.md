# F14: an open stream keeps memory that no limit counts

An independent test of the transport made a node hold 357 MiB, with one byte of an unfinished record on each of 40 streams.

## Cause

`RecordReader` counted its buffer's length, and kept the capacity of all records that had been in it. A header alone also allocated its whole record.

## Fix

The reader counts its capacity, frees it between records, and grows it fourfold up to the record's length. Chunks behind a gap
join the buffer only as their record needs them. The other buffers that a peer can fill:

| Buffer | Change |
| --- | --- |
| quinn's events and lists of chunks, which keep their peak capacity | Streams are read after every 32 QUIC frames. Over 128 chunks in one read close the connection, and datagrams over 1,472 bytes are dropped. |
| Streams of a peer that is not admitted. Each duplicate kept its packet, and the first stream could hold 16 MiB. | 64 STREAM frames and 16 KiB |
| Shards that wait for their header. A compressed one could carry 641 KiB of padding. | Only messages may be compressed, as every release has done. |
| Streams that this node opens for a peer that allows any number | 256 |
| Replacements of retired connection ids | 1,024 in a connection's life |
| Events; sent packets | See [F15](F15-records-fill-event-queue.md) and [F16](F16-unacknowledged-packets.md). |

Tests: `crates/network/src/quic/tests/memory.rs`, which measures the allocator, and `compressed_shard_is_refused` in `crates/network/tests/relay.rs`.

Cost: a record is copied up to a third more while its buffer grows. The time was not measured.

The rerun peaked at 44 MiB.
