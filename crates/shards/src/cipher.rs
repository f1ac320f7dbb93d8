//! A ciphertext is one zstd frame of the encoded envelope, under ChaCha20 with a zero nonce. It
//! needs no tag: the payload hash in the bid authenticates the result. A skippable frame can follow, whose
//! content encrypts to the envelope's signature, so that nodes verify that before the reveal.

use cassowary_types::p2p::Topic;
use cassowary_types::{Root, Signature};
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};

pub(crate) const COMPRESSION_LEVEL: i32 = 1;
const SKIPPABLE_FRAME_MAGIC: u32 = 0x184d_2a50;

fn apply_cipher(key: Root, bytes: &mut [u8]) {
    ChaCha20::new(&key.0.into(), &Default::default()).apply_keystream(bytes);
}

/// Returns the ciphertext of the encoded `envelope`. `key` must encrypt nothing else.
pub fn encrypt_envelope(envelope: &[u8], key: Root) -> std::io::Result<Vec<u8>> {
    let mut bytes = zstd::bulk::compress(envelope, COMPRESSION_LEVEL)?;
    apply_cipher(key, &mut bytes);
    Ok(bytes)
}

/// Like `encrypt_envelope`, and the result ends with `signature` in the clear. Whoever knows the whole payload
/// can then reveal it.
pub fn encrypt_with_signature(
    envelope: &[u8],
    signature: &Signature,
    key: Root,
) -> std::io::Result<Vec<u8>> {
    let mut bytes = zstd::bulk::compress(envelope, COMPRESSION_LEVEL)?;
    bytes.extend([SKIPPABLE_FRAME_MAGIC, signature.0.len() as u32].map(u32::to_le_bytes).concat());
    apply_cipher(key, &mut bytes);
    bytes.extend_from_slice(signature.0.as_slice());
    Ok(bytes)
}

/// Returns the bytes where `encrypt_with_signature` puts the signature. They are arbitrary in another ciphertext.
pub fn read_trailing_signature(ciphertext: &[u8]) -> Option<Signature> {
    Some(Signature(ciphertext.last_chunk()?.into()))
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
