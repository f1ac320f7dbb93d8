//! Packed payloads, which carry a byte stream of any length: one large file, or many small messages.
//!
//! Each is a header and a range of its stream. A builder has the chain include the ranges of a stream
//! once each and in order.

const MAGIC: [u8; 8] = *b"CSWPACK1";
pub const PACKED_HEADER_BYTES: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PackedHeader {
    /// Random. With the bid's `builder_index`, it identifies the stream.
    pub stream_id: u64,
    /// The position of the payload's bytes in the stream.
    pub offset: u64,
    /// Whether the stream ends with these bytes.
    pub is_last: bool,
}

impl PackedHeader {
    pub fn encode(&self) -> Vec<u8> {
        let [stream_id, offset] = [self.stream_id, self.offset].map(u64::to_le_bytes);
        [&MAGIC[..], &stream_id, &offset, &[self.is_last.into()]].concat()
    }

    /// Returns the header and the stream's bytes, or `None` if `payload` is not packed.
    pub fn split_payload(payload: &[u8]) -> Option<(Self, &[u8])> {
        let (stream_id, rest) = payload.strip_prefix(&MAGIC)?.split_first_chunk()?;
        let (offset, rest) = rest.split_first_chunk()?;
        let (flag, bytes) = rest.split_first().filter(|(flag, _)| **flag <= 1)?;
        let (stream_id, offset) = (u64::from_le_bytes(*stream_id), u64::from_le_bytes(*offset));
        offset.checked_add(bytes.len() as u64)?;
        Some((Self { stream_id, offset, is_last: *flag == 1 }, bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_round_trips_and_other_payloads_are_not_packed() {
        let header = PackedHeader { stream_id: 7, offset: 1 << 40, is_last: true };
        let mut payload = [&header.encode()[..], b"abc"].concat();
        assert_eq!(payload.len(), PACKED_HEADER_BYTES + 3);
        assert_eq!(PackedHeader::split_payload(&payload), Some((header, &b"abc"[..])));
        assert_eq!(PackedHeader::split_payload(&payload[..PACKED_HEADER_BYTES - 1]), None);
        assert_eq!(PackedHeader::split_payload(&payload[1..]), None);
        payload[16..24].fill(0xff);
        assert_eq!(PackedHeader::split_payload(&payload), None);
    }
}
