//! Splits a file or a pipe into the contents of payloads.

use std::io::{self, BufRead, Read};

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
    /// Returns the contents of `input`. The caller stops at the first error.
    pub fn split_input(self, mut input: impl BufRead) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let max_count = if matches!(self, Self::Whole) { 1 } else { usize::MAX };
        std::iter::from_fn(move || self.read_content(&mut input).transpose()).take(max_count)
    }

    /// Returns `None` at the end of `input`, except that a whole input may be empty.
    fn read_content(self, input: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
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
                }
            }
            Self::LengthPrefixed => {
                let mut prefix = [0; 4];
                input.read_exact(&mut prefix)?;
                let expected = check_length(u32::from_le_bytes(prefix) as usize)?;
                let length = input.take(expected as u64).read_to_end(&mut content)?;
                if length < expected {
                    return Err(io::Error::other(format!(
                        "it ends after {length} of {expected} bytes"
                    )));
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
        framing.split_input(input).collect()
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
    fn oversized_or_truncated_content_is_an_error() {
        let input = vec![1; MAX_PAYLOAD_BYTES + 1];
        for framing in [Whole, Lines, LengthPrefixed] {
            assert!(read_all(framing, &input).unwrap_err().to_string().contains("limit"));
        }
        assert!(read_all(Whole, &input[1..]).is_ok());
        assert!(read_all(LengthPrefixed, b"\x02\0\0\0a").is_err());
    }
}
