//! The identity of a node, and its only text form.
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::fmt;
use std::str::FromStr;

use crate::Root;

/// An identity multihash of 36 bytes, and the protobuf header of an Ed25519 key.
const ENCODING_PREFIX: [u8; 6] = [0x00, 0x24, 0x08, 0x01, 0x12, 0x20];

/// A peer's Ed25519 public key. Its text is the base58 id of multiaddrs and the Beacon API.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct PeerId(pub Root);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid peer id {0:?}, expected the base58 libp2p id of an Ed25519 key")]
pub struct ParsePeerIdError(pub String);

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&bs58::encode([&ENCODING_PREFIX[..], &self.0[..]].concat()).into_string())
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for PeerId {
    type Err = ParsePeerIdError;

    fn from_str(text: &str) -> Result<Self, ParsePeerIdError> {
        let mut bytes = [0; ENCODING_PREFIX.len() + 32];
        let length = bs58::decode(text).onto(&mut bytes).unwrap_or(0);
        let key =
            bytes.get(..length).and_then(|it| it.strip_prefix(&ENCODING_PREFIX)?.try_into().ok());
        key.map(Self).ok_or_else(|| ParsePeerIdError(text.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_is_the_libp2p_id() {
        // The public key of the all-zero seed.
        let key = "0x3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29";
        let (peer, text) =
            (PeerId(key.parse().unwrap()), "12D3KooWDpJ7As7BWAwRMfu1VU2WCqNjvq387JEYKDBj4kx6nXTN");
        assert_eq!([format!("{peer}"), format!("{peer:?}")], [text; 2]);
        assert_eq!(text.parse(), Ok(peer));
        for invalid_text in ["", "0", &text[1..], &text[..51], &text.repeat(2), key] {
            assert_eq!(invalid_text.parse::<PeerId>(), Err(ParsePeerIdError(invalid_text.into())));
        }
    }
}
