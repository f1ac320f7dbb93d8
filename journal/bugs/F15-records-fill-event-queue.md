# F15: empty records fill the transport's event queue

An independent test of the transport sent 14 MiB of empty records with the first packet last. The node took 319 MiB.

## Cause

When the gap closed, each of 2.9 million records became an event at once. The core then handled them all, although the peer manager
had dropped the peer at the 50,001st.

## Fix

At 256 events, further records stay in their stream's buffer, where they count toward the peer's limit, and other connections come first.
The core closes a dropped peer's connection at its next frame.

Test: `empty_records_behind_a_gap_arrive_without_a_queue_of_events` in `crates/network/src/quic/tests/memory.rs`. Cost: none measured.

The rerun peaked at 42 MiB.
