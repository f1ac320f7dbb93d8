//! Two 16-bit hints that a sender writes into an encrypted packet, and that its receiver removes.
//!
//! They replace the first bytes of the connection id, which are otherwise zero.
//! - The *mark* says that the packet need not wake its receiver, whose kernel reads it. It is the number of
//!   deferrable bytes from the packet's start: the kernel may join datagrams, and sees only the first mark.
//! - The send time splits a round trip's queueing delay into its two directions.

use std::ops::Range;
use std::time::Duration;

use crate::limits::MAX_PACKETS_PER_WAKEUP;

pub const HINT_BYTES: usize = 4;
/// The mark's position in a packet. A long header has the upper half of its version there, which is zero.
pub const MARK_RANGE: Range<usize> = 1..3;
pub const TICK: Duration = Duration::from_micros(64);

/// Returns `time` in `TICK`s, modulo 2^16.
pub fn count_ticks(time: Duration) -> u16 {
    (time.as_micros() as u64 / TICK.as_micros() as u64) as u16
}

/// Returns whether `datagram` may wait until `NetworkCore::get_next_deadline`.
pub fn is_deferrable(datagram: &[u8]) -> bool {
    let mark = datagram.get(MARK_RANGE).and_then(<[u8]>::first_chunk);
    mark.is_some_and(|mark| usize::from(u16::from_be_bytes(*mark)) >= datagram.len())
}

/// Only a packet with a short header has hints.
fn get_hints(packet: &mut [u8]) -> Option<&mut [u8; HINT_BYTES]> {
    packet.split_first_mut().filter(|(flags, _)| **flags & 0x80 == 0)?.1.first_chunk_mut()
}

/// Every `MAX_PACKETS_PER_WAKEUP`th packet of `batch` wakes the receiver and, with `is_urgent`, the last.
pub fn write_hints(batch: &mut [u8], segment_size: usize, is_urgent: bool, send_ticks: u16) {
    let mut byte_count = 0;
    for (index, packet) in (usize::from(!is_urgent)..).zip(batch.chunks_mut(segment_size).rev()) {
        let is_waking = index % MAX_PACKETS_PER_WAKEUP == 0;
        byte_count = if is_waking { 0 } else { byte_count + packet.len() as u32 };
        if let Some(hints) = get_hints(packet) {
            *hints = (byte_count << 16 | u32::from(send_ticks)).to_be_bytes();
        }
    }
}

/// Restores the packet that its sender encrypted. Returns the ticks of its send time.
pub fn remove_hints(packet: &mut [u8]) -> Option<u16> {
    get_hints(packet).map(|hints| u32::from_be_bytes(std::mem::take(hints)) as u16)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_packets_are_deferrable_only_if_each_is() {
        for (is_urgent, waking_indices) in [(true, [4, 14].as_slice()), (false, &[5])] {
            let original = [0x40, 0, 0, 0, 0, 7].repeat(15);
            let mut batch = original.clone();
            write_hints(&mut batch, 6, is_urgent, 999);
            for range in (0..15).flat_map(|start| (start + 1..=15).map(move |end| start..end)) {
                let expected = !waking_indices.iter().any(|index| range.contains(index));
                assert_eq!(is_deferrable(&batch[6 * range.start..6 * range.end]), expected);
            }
            assert!(batch.chunks_mut(6).all(|packet| remove_hints(packet) == Some(999)));
            assert_eq!(batch, original);
        }
    }
}
