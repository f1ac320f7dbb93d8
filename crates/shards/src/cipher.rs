//! A ciphertext is one zstd frame of the encoded envelope, under ChaCha20 with a zero nonce. It
//! needs no tag: the payload hash in the bid authenticates the result.

use cassowary_types::Root;
use cassowary_types::p2p::Topic;
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};

pub(crate) const COMPRESSION_LEVEL: i32 = 1;

fn apply_cipher(key: Root, bytes: &mut [u8]) {
    ChaCha20::new(&key.0.into(), &Default::default()).apply_keystream(bytes);
}

/// Returns the ciphertext of the encoded `envelope`. `key` must encrypt nothing else.
pub fn encrypt_envelope(envelope: &[u8], key: Root) -> std::io::Result<Vec<u8>> {
    let mut bytes = zstd::bulk::compress(envelope, COMPRESSION_LEVEL)?;
    apply_cipher(key, &mut bytes);
    Ok(bytes)
}

/// Returns `None` unless `ciphertext` decrypts to a zstd frame that states a size within the limit
/// of an envelope.
pub fn decrypt_envelope(ciphertext: impl Into<Vec<u8>>, key: Root) -> Option<Vec<u8>> {
    let mut bytes = ciphertext.into();
    apply_cipher(key, &mut bytes);
    let length = zstd::zstd_safe::get_frame_content_size(&bytes).ok()??;
    let length = (length <= Topic::Payload.get_max_message_bytes() as u64).then_some(length)?;
    zstd::bulk::decompress(&bytes, length as usize).ok()
}
