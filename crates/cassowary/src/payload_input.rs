//! Splits a file or a pipe into the contents of payloads.

use std::io::{self, BufRead, ErrorKind, Read};

use cassowary_types::constants::MAX_PAYLOAD_BYTES;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Framing {
    /// The whole input is one payload.
    Whole,
    /// Each line is a payload, without its line ending.
    Lines,
    /// Each payload follows its length, a 32-bit little-endian integer.
    LengthPrefixed,
}

fn check_length(length: usize) -> io::Result<usize> {
    let describe =
        || io::Error::other(format!("it exceeds the limit of {MAX_PAYLOAD_BYTES} bytes"));
    (length <= MAX_PAYLOAD_BYTES).then_some(length).ok_or_else(describe)
}

impl Framing {
    /// Returns the contents of `input`. The caller stops at the first error. If `input` `may_grow`,
    /// an incomplete last content is left out, and a line is complete only with its ending.
    pub fn split_input(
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
