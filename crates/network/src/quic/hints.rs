//! Three 16-bit hints that a sender writes into an encrypted packet, and that its receiver removes.
//!
//! They replace the first bytes of the connection id, which are otherwise zero.
//! - The *mark* says that the packet need not wake its receiver, whose kernel reads it. It is the number of
//!   deferrable bytes from the packet's start: the kernel may join datagrams, and sees only the first mark.
//!   A packet that wakes has 0, or `REDUNDANT_MARK` if its acknowledgement can wait. Release 0.6.0 treats both alike.
//! - `PacketTimes` split a round trip into its two directions and the time at the peer.

use std::ops::Range;
use std::time::Duration;

use super::sender::Urgency;
use crate::limits::MAX_PACKETS_PER_WAKEUP;

pub const HINT_BYTES: usize = 6;
/// The mark's position in a packet. A long header has the upper half of its version there, which is zero.
pub const MARK_RANGE: Range<usize> = 1..3;
const REDUNDANT_MARK: u16 = 1;
pub const TICK: Duration = Duration::from_micros(64);

/// In ticks of the sender's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketTimes {
    /// Of the last packet in the other direction.
    pub arrival_ticks: u16,
    pub send_ticks: u16,
}

/// Returns `time` in `TICK`s, modulo 2^16.
pub fn count_ticks(time: Duration) -> u16 {
    (time.as_micros() as u64 / TICK.as_micros() as u64) as u16
}

/// Returns whether `datagram` may wait until `NetworkCore::get_next_deadline`.
pub fn is_deferrable(datagram: &[u8]) -> bool {
    let mark = datagram.get(MARK_RANGE).and_then(<[u8]>::first_chunk);
    mark.is_some_and(|mark| usize::from(u16::from_be_bytes(*mark)) >= datagram.len())
}

/// Returns whether `packet` has `Urgency::Redundant`.
pub fn is_redundant(packet: &[u8]) -> bool {
    packet.get(MARK_RANGE) == Some(&REDUNDANT_MARK.to_be_bytes())
}

/// Only a packet with a short header has hints.
fn get_hints(packet: &mut [u8]) -> Option<&mut [u8; HINT_BYTES]> {
    packet.split_first_mut().filter(|(flags, _)| **flags & 0x80 == 0)?.1.first_chunk_mut()
}

/// Every `MAX_PACKETS_PER_WAKEUP`th packet of `batch` wakes the receiver and, unless `urgency` is deferrable, the last. With
/// `is_polled`, none does.
pub fn write_hints(
    batch: &mut [u8],
    segment_size: usize,
    (urgency, is_polled): (Urgency, bool),
    times: PacketTimes,
) {
    let (mut byte_count, is_urgent) = (0, urgency > Urgency::Deferrable);
    for (index, packet) in (usize::from(!is_urgent)..).zip(batch.chunks_mut(segment_size).rev()) {
        let is_waking = !is_polled && index % MAX_PACKETS_PER_WAKEUP == 0;
        byte_count = if is_waking { 0 } else { byte_count + packet.len() as u16 };
        if let Some(hints) = get_hints(packet) {
            let mark = if is_waking && urgency == Urgency::Redundant {
                REDUNDANT_MARK
            } else {
                byte_count
            };
            let values = [mark, times.arrival_ticks, times.send_ticks];
            hints.copy_from_slice(values.map(u16::to_be_bytes).as_flattened());
        }
    }
}

/// Restores the packet that its sender encrypted.
pub fn remove_hints(packet: &mut [u8]) -> Option<PacketTimes> {
    let hints = std::mem::take(get_hints(packet)?);
    let read_ticks = |index: usize| u16::from_be_bytes([hints[index], hints[index + 1]]);
    Some(PacketTimes { arrival_ticks: read_ticks(2), send_ticks: read_ticks(4) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_packets_are_deferrable_only_if_each_is() {
        for (modes, waking_indices) in [
            ((Urgency::Urgent, false), [4, 14].as_slice()),
            ((Urgency::Redundant, false), &[4, 14]),
            ((Urgency::Deferrable, false), &[5]),
            ((Urgency::Urgent, true), &[]),
        ] {
            let original = [0x40, 0, 0, 0, 0, 0, 0, 7].repeat(15);
            let times = PacketTimes { arrival_ticks: 500, send_ticks: 999 };
            let mut batch = original.clone();
            write_hints(&mut batch, 8, modes, times);
            for range in (0..15).flat_map(|start| (start + 1..=15).map(move |end| start..end)) {
                let expected = !waking_indices.iter().any(|index| range.contains(index));
                assert_eq!(is_deferrable(&batch[8 * range.start..8 * range.end]), expected);
            }
            assert!(batch.chunks_mut(8).all(|packet| remove_hints(packet) == Some(times)));
            assert_eq!(batch, original);
        }
    }
}
