//! The mark by which a sender says that a packet need not wake its receiver.
//!
//! A wake-up costs several times the CPU time of a packet. The mark replaces the first two bytes of the
//! connection id, which are otherwise zero, so that the receiver's kernel can read it. It is the number
//! of deferrable bytes from the packet's start: the kernel may join datagrams, and sees only the first mark.

use std::ops::Range;

use crate::limits::MAX_PACKETS_PER_WAKEUP;

/// The mark's position in a packet. A long header has the upper half of its version there, which is zero.
pub const MARK_RANGE: Range<usize> = 1..3;

/// Returns whether `datagram` may wait until `NetworkCore::get_next_deadline`.
pub fn is_deferrable(datagram: &[u8]) -> bool {
    let mark = datagram.get(MARK_RANGE).and_then(<[u8]>::first_chunk);
    mark.is_some_and(|mark| usize::from(u16::from_be_bytes(*mark)) >= datagram.len())
}

fn write_mark(packet: &mut [u8], byte_count: usize) {
    let has_short_header = packet.first().is_some_and(|flags| flags & 0x80 == 0);
    if let Some(mark) = packet.get_mut(MARK_RANGE).filter(|_| has_short_header) {
        mark.copy_from_slice(&(byte_count as u16).to_be_bytes());
    }
}

/// Marks the packets of one batch, except every `MAX_PACKETS_PER_WAKEUP`th and, with `is_urgent`, the last.
pub fn mark_packets(batch: &mut [u8], segment_size: usize, is_urgent: bool) {
    let mut byte_count = 0;
    for (index, packet) in (usize::from(!is_urgent)..).zip(batch.chunks_mut(segment_size).rev()) {
        let is_waking = index % MAX_PACKETS_PER_WAKEUP == 0;
        byte_count = if is_waking { 0 } else { byte_count + packet.len() };
        write_mark(packet, byte_count);
    }
}

/// Restores the packet that its sender encrypted.
pub fn remove_mark(packet: &mut [u8]) {
    write_mark(packet, 0);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_packets_are_deferrable_only_if_each_is() {
        for (is_urgent, waking_indices) in [(true, [4, 14].as_slice()), (false, &[5])] {
            let original = [0x40, 0, 0, 7].repeat(15);
            let mut batch = original.clone();
            mark_packets(&mut batch, 4, is_urgent);
            for range in (0..15).flat_map(|start| (start + 1..=15).map(move |end| start..end)) {
                let expected = !waking_indices.iter().any(|index| range.contains(index));
                assert_eq!(is_deferrable(&batch[4 * range.start..4 * range.end]), expected);
            }
            batch.chunks_mut(4).for_each(remove_mark);
            assert_eq!(batch, original);
        }
    }
}
