//! Splits a file or a pipe into the contents of payloads.

use std::io::{self, BufRead, ErrorKind, Read};

use bytes::Bytes;
use cassowary_light_client::PACKED_HEADER_BYTES;
use cassowary_types::constants::MAX_PAYLOAD_BYTES;

/// A packed payload ends between two pieces, so it is full to within this, and cuts no shorter message.
/// One fits the lowest payload limit that a network can have.
const PIECE_BYTES: usize = 1024 - PACKED_HEADER_BYTES;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Framing {
    /// The whole input is one payload.
    Whole,
    /// Each line is a payload, without its line ending.
    Lines,
    /// Each payload follows its length, a 32-bit little-endian integer.
    LengthPrefixed,
}

#[derive(Clone, Copy)]
pub struct InputFormat {
    pub framing: Framing,
    pub is_packed: bool,
    /// Whether a later run can find more input. An incomplete last content is then left to it.
    pub may_grow: bool,
}

/// A payload, or a piece of a packed stream. An error has the number of its message.
type Item = Result<Bytes, (u64, io::Error)>;

impl InputFormat {
    /// The caller stops at the first error. The pieces of a packed stream keep their framing.
    pub fn split_items<'a>(self, input: impl BufRead + 'a) -> Box<dyn Iterator<Item = Item> + 'a> {
        let Self { framing, is_packed, may_grow } = self;
        let contents: Box<dyn Iterator<Item = _>> = match framing {
            Framing::Whole if is_packed => Box::new(split_blocks(input, may_grow)),
            _ => Box::new(framing.split_input(input, may_grow)),
        };
        let contents = (1..).zip(contents).map(|(number, it)| it.map_err(|error| (number, error)));
        if !is_packed {
            return Box::new(contents.map(|content| content.map(Bytes::from)));
        }
        let pieces = contents.flat_map(move |content| match content {
            Ok(content) => {
                let message = framing.encode_message(content);
                Vec::from_iter(message.chunks(PIECE_BYTES).map(|it| Ok(Bytes::copy_from_slice(it))))
            }
            Err(error) => vec![Err(error)],
        });
        Box::new(pieces.chain((!may_grow).then(|| Ok(Bytes::new()))))
    }
}

/// Every block but the last is full, so each run finds the same blocks.
fn split_blocks(
    mut input: impl BufRead,
    may_grow: bool,
) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    std::iter::from_fn(move || {
        let mut block = Vec::with_capacity(PIECE_BYTES);
        match input.by_ref().take(PIECE_BYTES as u64).read_to_end(&mut block) {
            Ok(0) => None,
            Ok(length @ ..PIECE_BYTES) if may_grow => {
                tracing::warn!(length, "the last bytes fill no block, and are left to a later run");
                None
            }
            result => Some(result.map(|_| block)),
        }
    })
}

fn check_length(length: usize) -> io::Result<usize> {
    let describe =
        || io::Error::other(format!("it exceeds the limit of {MAX_PAYLOAD_BYTES} bytes"));
    (length <= MAX_PAYLOAD_BYTES).then_some(length).ok_or_else(describe)
}

impl Framing {
    fn encode_message(self, mut content: Vec<u8>) -> Vec<u8> {
        match self {
            Self::Whole => {}
            Self::Lines => content.push(b'\n'),
            Self::LengthPrefixed => drop(content.splice(..0, (content.len() as u32).to_le_bytes())),
        }
        content
    }

    /// Returns the contents of `input`. The caller stops at the first error. If `input` `may_grow`,
    /// an incomplete last content is left out, and a line is complete only with its ending.
    fn split_input(
        self,
        mut input: impl BufRead,
        may_grow: bool,
    ) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let max_count = if matches!(self, Self::Whole) { 1 } else { usize::MAX };
        let read_next = move || match self.read_content(&mut input, may_grow) {
            Err(error) if may_grow && error.kind() == ErrorKind::UnexpectedEof => {
                tracing::warn!(%error, "the last payload is incomplete, and is left to a later run");
                None
            }
            result => result.transpose(),
        };
        std::iter::from_fn(read_next).take(max_count)
    }

    /// Returns `None` at the end of `input`, except that a whole input may be empty.
    fn read_content(self, input: &mut impl BufRead, may_grow: bool) -> io::Result<Option<Vec<u8>>> {
        if !matches!(self, Self::Whole) && input.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let (mut content, mut input) = (Vec::new(), input.take(MAX_PAYLOAD_BYTES as u64 + 4));
        match self {
            Self::Whole => _ = input.read_to_end(&mut content)?,
            Self::Lines => {
                input.read_until(b'\n', &mut content)?;
                if content.pop_if(|byte| *byte == b'\n').is_some() {
                    content.pop_if(|byte| *byte == b'\r');
                } else if may_grow {
                    check_length(content.len())?;
                    return Err(io::Error::new(ErrorKind::UnexpectedEof, "it has no line ending"));
                }
            }
            Self::LengthPrefixed => {
                let mut prefix = [0; 4];
                input.read_exact(&mut prefix)?;
                let expected = check_length(u32::from_le_bytes(prefix) as usize)?;
                let length = input.take(expected as u64).read_to_end(&mut content)?;
                if length < expected {
                    let message = format!("it ends after {length} of {expected} bytes");
                    return Err(io::Error::new(ErrorKind::UnexpectedEof, message));
                }
            }
        }
        check_length(content.len()).map(|_| Some(content))
    }
}

#[cfg(test)]
mod tests {
    use super::Framing::*;
    use super::*;

    fn read_all(framing: Framing, input: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        framing.split_input(input, false).collect()
    }

    #[test]
    fn each_framing_yields_its_contents() {
        assert_eq!(read_all(Whole, b"a\nb").unwrap(), [b"a\nb"]);
        assert_eq!(read_all(Whole, b"").unwrap(), [b""]);
        assert!(read_all(Lines, b"").unwrap().is_empty());
        assert_eq!(read_all(Lines, b"a\r\n\nb").unwrap(), [&b"a"[..], b"", b"b"]);
        assert_eq!(read_all(LengthPrefixed, b"\x01\0\0\0\n\0\0\0\0").unwrap(), [&b"\n"[..], b""]);
    }

    #[test]
    fn packed_input_keeps_its_framing_and_ends_with_an_empty_piece_unless_it_may_grow() {
        let split = |framing, may_grow, input: &[u8]| {
            let items = InputFormat { framing, is_packed: true, may_grow }.split_items(input);
            Vec::from_iter(items.map(Result::unwrap))
        };
        assert_eq!(split(Lines, false, b"a\r\n\nb"), ["a\n", "\n", "b\n", ""]);
        assert_eq!(split(Lines, true, b"a\nb"), ["a\n"]);
        assert_eq!(split(LengthPrefixed, false, b"\0\0\0\0"), ["\0\0\0\0", ""]);
        let input = vec![1; MAX_PAYLOAD_BYTES + 1];
        assert!(split(Whole, false, &input).concat() == input);
        assert_eq!(split(Whole, true, &input).concat().len(), input.len() / 999 * 999);
        let lengths = split(Lines, false, &input[..1500]).into_iter().map(|piece| piece.len());
        assert_eq!(Vec::from_iter(lengths), [999, 502, 0]);
    }

    #[test]
    fn growing_input_keeps_its_incomplete_content_back() {
        let inputs: [(_, &[u8]); 3] = [
            (Lines, b"a\nb"),
            (LengthPrefixed, b"\x01\0\0\0a\x02"),
            (LengthPrefixed, b"\x01\0\0\0a\x02\0\0\0b"),
        ];
        for (framing, input) in inputs {
            assert_eq!(
                Vec::from_iter(framing.split_input(input, true).map(Result::unwrap)),
                [b"a"]
            );
        }
        let input = vec![1; MAX_PAYLOAD_BYTES + 1];
        assert!(Lines.split_input(&input[..], true).next().unwrap().is_err());
    }

    #[test]
    fn oversized_or_truncated_content_is_an_error() {
        let input = vec![1; MAX_PAYLOAD_BYTES + 1];
        for framing in [Whole, Lines, LengthPrefixed] {
            assert!(read_all(framing, &input).unwrap_err().to_string().contains("limit"));
        }
        assert!(read_all(Whole, &input[1..]).is_ok());
        assert!(read_all(LengthPrefixed, b"\x02\0\0\0a").is_err());
    }
}
