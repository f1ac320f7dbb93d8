//! An authenticated and encrypted connection between a node and a signer: the Noise protocol over TCP, keyed by a
//! shared token. Both sides prove the token, and each connection has new keys.
//!
//! A Noise message has at most 65,535 bytes, and follows its length as a big-endian `u16`. Their plaintexts form a
//! stream of frames, each of which follows its length as a big-endian `u32`.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cassowary_storage::json_file::check_permissions;
use cassowary_types::Root;
use cassowary_types::hash::hash_parts;
use snow::{HandshakeState, StatelessTransportState};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";
/// Names the version of the frames. A peer with another one fails the handshake.
const PROLOGUE: &[u8] = b"cassowary signer 1";
const TAG_BYTES: usize = 16;
const MAX_PLAINTEXT_BYTES: usize = u16::MAX as usize - TAG_BYTES;
const MIN_TOKEN_BYTES: usize = 32;
/// Under one in a million tokens of 32 random hexadecimal digits have fewer.
const MIN_DISTINCT_TOKEN_BYTES: usize = 8;
const MAX_TOKEN_BYTES: usize = 4096;
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
#[error("cannot use the token file {path}: {cause}")]
pub struct TokenError {
    path: PathBuf,
    cause: String,
}

/// The key that a node shares with its signer.
#[derive(Clone, PartialEq, Eq)]
pub struct SignerToken([u8; 32]);

impl std::fmt::Debug for SignerToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SignerToken")
    }
}

/// Returns the secret of a token file. Text loses its byte order mark and its outer white space.
pub(crate) fn read_token_file(path: &Path) -> Result<Vec<u8>, TokenError> {
    let read = || -> Result<Vec<u8>, Box<dyn std::error::Error>> {
        let mut bytes = Vec::new();
        std::fs::File::open(path)?.take(MAX_TOKEN_BYTES as u64 + 1).read_to_end(&mut bytes)?;
        check_permissions(path)?;
        let text = str::from_utf8(&bytes).map(|it| it.trim_start_matches('\u{feff}').trim());
        let token = text.map_or(&bytes[..], str::as_bytes);
        if token.len() < MIN_TOKEN_BYTES || bytes.len() > MAX_TOKEN_BYTES {
            Err(format!(
                "expected a secret of {MIN_TOKEN_BYTES} to {MAX_TOKEN_BYTES} bytes, such as the output of \
                 `openssl rand -hex 32`"
            ))?;
        }
        Ok(token.into())
    };
    read().map_err(|cause| TokenError { path: path.into(), cause: cause.to_string() })
}

/// Returns false for a token that no generator of random bytes, hexadecimal digits or Base64 is likely to write, such as
/// a passphrase. No test can show that a token is random.
fn can_be_random(token: &[u8]) -> bool {
    let digits = token.strip_prefix(b"0x").unwrap_or(token);
    let is_hexadecimal = digits.iter().all(|it| it.is_ascii_hexdigit() || *it == b'-');
    let has_both_cases =
        token.iter().any(u8::is_ascii_uppercase) && token.iter().any(u8::is_ascii_lowercase);
    let is_base64 = has_both_cases && !token.contains(&b' ');
    let is_binary = str::from_utf8(token).is_err();
    (is_hexadecimal || is_base64 || is_binary)
        && BTreeSet::from_iter(token).len() >= MIN_DISTINCT_TOKEN_BYTES
}

impl SignerToken {
    /// Reads a file that only its owner can access. In text, a BOM and surrounding white space do not count.
    pub fn read_file(path: &Path) -> Result<Self, TokenError> {
        let token = read_token_file(path)?;
        if !can_be_random(&token) {
            let cause = "it does not look random, and one recorded handshake lets an attacker test guesses; use the \
                         output of `openssl rand -hex 32`";
            return Err(TokenError { path: path.into(), cause: cause.into() });
        }
        Ok(Self(hash_parts(&[PROLOGUE, &token]).0))
    }

    fn begin_handshake(&self, is_initiator: bool) -> io::Result<HandshakeState> {
        let begin = || {
            let builder = snow::Builder::new(NOISE_PROTOCOL.parse()?);
            let builder = builder.prologue(PROLOGUE)?.psk(0, &self.0)?;
            if is_initiator { builder.build_initiator() } else { builder.build_responder() }
        };
        begin().map_err(io::Error::other)
    }
}

pub struct FrameReader {
    stream: BufReader<OwnedReadHalf>,
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
}

pub struct FrameWriter {
    stream: OwnedWriteHalf,
    cipher: Arc<StatelessTransportState>,
    nonce: u64,
}

async fn read_noise_message(stream: &mut (impl AsyncReadExt + Unpin)) -> io::Result<Vec<u8>> {
    let mut message = vec![0; stream.read_u16().await?.into()];
    stream.read_exact(&mut message).await?;
    Ok(message)
}

/// Appends the Noise message that `encrypt` writes, which has at most `max_bytes`, to `output`.
fn append_noise_message(
    output: &mut Vec<u8>,
    max_bytes: usize,
    encrypt: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
) -> io::Result<()> {
    let start = output.len() + 2;
    output.resize(start + max_bytes, 0);
    let length = encrypt(&mut output[start..]).map_err(io::Error::other)?;
    output[start - 2..start].copy_from_slice(&(length as u16).to_be_bytes());
    output.truncate(start + length);
    Ok(())
}

impl FrameReader {
    async fn append_plaintext(&mut self, output: &mut Vec<u8>) -> io::Result<()> {
        let (message, start) = (read_noise_message(&mut self.stream).await?, output.len());
        output.resize(start + message.len(), 0);
        let length = self.cipher.read_message(self.nonce, &message, &mut output[start..]);
        output.truncate(start + length.map_err(io::Error::other)?);
        self.nonce += 1;
        Ok(())
    }

    /// The connection is unusable once this has failed or was cancelled.
    pub async fn read_frame(&mut self, max_bytes: usize) -> io::Result<Vec<u8>> {
        let mut plaintext = Vec::new();
        self.append_plaintext(&mut plaintext).await?;
        let length = plaintext.first_chunk().map(|header| u32::from_be_bytes(*header) as usize);
        let length = length.filter(|length| *length <= max_bytes).ok_or_else(|| {
            io::Error::other(format!("expected a frame of at most {max_bytes} bytes"))
        })?;
        let mut frame = plaintext.split_off(4);
        while frame.len() < length {
            self.append_plaintext(&mut frame).await?;
        }
        match frame.len() == length {
            true => Ok(frame),
            false => Err(io::Error::other("a frame is longer than its header states")),
        }
    }
}

impl FrameWriter {
    pub async fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let length = u32::try_from(frame.len()).map_err(io::Error::other)?;
        let mut output = Vec::new();
        for chunk in [&length.to_be_bytes(), frame].concat().chunks(MAX_PLAINTEXT_BYTES) {
            append_noise_message(&mut output, chunk.len() + TAG_BYTES, |message| {
                self.cipher.write_message(self.nonce, chunk, message)
            })?;
            self.nonce += 1;
        }
        self.stream.write_all(&output).await
    }
}

async fn write_handshake(stream: &mut TcpStream, handshake: &mut HandshakeState) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut output = Vec::new();
    append_noise_message(&mut output, 128, |message| handshake.write_message(&[], message))?;
    stream.write_all(&output).await
}

/// Exchanges `genesis_root`. The peer's frame also shows that its handshake was not a replay.
async fn finish_handshake(
    stream: TcpStream,
    handshake: HandshakeState,
    genesis_root: Root,
) -> io::Result<(FrameReader, FrameWriter)> {
    let cipher = Arc::new(handshake.into_stateless_transport_mode().map_err(io::Error::other)?);
    let (read_half, write_half) = stream.into_split();
    let mut reader =
        FrameReader { stream: BufReader::new(read_half), cipher: cipher.clone(), nonce: 0 };
    let mut writer = FrameWriter { stream: write_half, cipher, nonce: 0 };
    writer.write_frame(genesis_root.as_slice()).await?;
    match reader.read_frame(Root::len_bytes()).await? == genesis_root.as_slice() {
        true => Ok((reader, writer)),
        false => Err(io::Error::other("the node and the signer have different --network files")),
    }
}

/// Opens a node's connection to the signer at `address`.
pub async fn connect_to_signer(
    address: &str,
    token: &SignerToken,
    genesis_root: Root,
) -> io::Result<(FrameReader, FrameWriter)> {
    let (mut stream, mut handshake) =
        (TcpStream::connect(address).await?, token.begin_handshake(true)?);
    write_handshake(&mut stream, &mut handshake).await?;
    let message = read_noise_message(&mut stream).await.ok();
    message.and_then(|message| handshake.read_message(&message, &mut []).ok()).ok_or_else(
        || io::Error::other("the handshake failed; check that the signer has this node's token"),
    )?;
    finish_handshake(stream, handshake, genesis_root).await
}

/// Answers a node's handshake, and returns the index of its token in `tokens` with the connection.
pub async fn accept_node(
    mut stream: TcpStream,
    tokens: &[SignerToken],
    genesis_root: Root,
) -> io::Result<(usize, FrameReader, FrameWriter)> {
    let message = read_noise_message(&mut stream).await?;
    for (token_index, token) in tokens.iter().enumerate() {
        let mut handshake = token.begin_handshake(false)?;
        if handshake.read_message(&message, &mut []).is_ok() {
            write_handshake(&mut stream, &mut handshake).await?;
            let (reader, writer) = finish_handshake(stream, handshake, genesis_root).await?;
            return Ok((token_index, reader, writer));
        }
    }
    Err(io::Error::other("the peer has none of the tokens"))
}

/// Writes the frames of `outgoing`, and passes each received one to `handle_frame`, until the connection fails
/// or is silent for `idle_timeout`, or `outgoing` is closed.
pub async fn exchange_frames<Handled: Future<Output = ()>>(
    (mut reader, mut writer): (FrameReader, FrameWriter),
    (max_frame_bytes, idle_timeout): (usize, Duration),
    outgoing: &mut tokio::sync::mpsc::Receiver<Vec<u8>>,
    handle_frame: impl Fn(Vec<u8>) -> Handled,
) -> io::Result<()> {
    let read_frames = async {
        loop {
            let frame = tokio::time::timeout(idle_timeout, reader.read_frame(max_frame_bytes));
            handle_frame(frame.await??).await;
        }
    };
    let write_frames = async {
        while let Some(frame) = outgoing.recv().await {
            writer.write_frame(&frame).await?;
        }
        Ok(())
    };
    tokio::select! {
        result = read_frames => result,
        result = write_frames => result,
    }
}

#[cfg(test)]
mod tests;
