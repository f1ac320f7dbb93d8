//! A handshake with the flights and sizes of `tls`, and no cryptography. It makes simulations
//! deterministic and cheap, and authenticates nothing.

use std::any::Any;
use std::sync::Arc;

use bytes::BytesMut;
use cassowary_types::Root;
use cassowary_types::p2p::PeerId;
use quinn_proto::crypto::{self, CryptoError, HeaderKey, KeyPair, Keys, PacketKey, Session};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError, TransportErrorCode};

use super::tls::{CryptoConfigs, NO_APPLICATION_PROTOCOL_ALERT, encode_public_key};

const TAG_BYTES: usize = 16;
/// A side's first flight: its key, two lengths, the protocol name, transport parameters and padding.
const HELLO_BYTES: usize = 320;
/// A side's second flight.
const FINISHED_BYTES: usize = 170;

pub fn create_configs(peer: PeerId, protocol_name: Vec<u8>) -> CryptoConfigs {
    let config = Arc::new(NullConfig { peer, protocol_name });
    (config.clone(), config)
}

struct NullConfig {
    peer: PeerId,
    protocol_name: Vec<u8>,
}

impl NullConfig {
    fn create_session(
        self: Arc<Self>,
        side: Side,
        local: &TransportParameters,
    ) -> Box<dyn Session> {
        let mut parameters = Vec::new();
        local.write(&mut parameters);
        let lengths = [self.protocol_name.len() as u8, parameters.len() as u8];
        let mut hello = [&self.peer.0[..], &lengths, &self.protocol_name, &parameters].concat();
        hello.resize(HELLO_BYTES, 0);
        Box::new(NullSession { config: self, side, hello, received: Vec::new(), key_count: 0 })
    }
}

impl crypto::ClientConfig for NullConfig {
    fn start_session(
        self: Arc<Self>,
        _: u32,
        _: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        Ok(self.create_session(Side::Client, parameters))
    }
}

impl crypto::ServerConfig for NullConfig {
    fn initial_keys(&self, _: u32, _: &ConnectionId) -> Result<Keys, crypto::UnsupportedVersion> {
        Ok(create_keys())
    }

    fn retry_tag(&self, _: u32, _: &ConnectionId, _: &[u8]) -> [u8; TAG_BYTES] {
        [0; TAG_BYTES]
    }

    fn start_session(
        self: Arc<Self>,
        _: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        self.create_session(Side::Server, parameters)
    }
}

struct NullSession {
    config: Arc<NullConfig>,
    side: Side,
    /// Empty once it is sent.
    hello: Vec<u8>,
    received: Vec<u8>,
    /// Keys that `write_handshake` has returned.
    key_count: u8,
}

impl NullSession {
    /// Returns the peer's identity, protocol name and transport parameters.
    fn decode_hello(&self) -> Option<(PeerId, &[u8], &[u8])> {
        let (key, rest) = self.received.get(..HELLO_BYTES)?.split_first_chunk::<32>()?;
        let (&[name_length, parameters_length], rest) = rest.split_first_chunk()?;
        let (name, rest) = rest.split_at_checked(name_length.into())?;
        Some((PeerId(Root::from(key)), name, rest.get(..parameters_length.into())?))
    }
}

impl Session for NullSession {
    fn initial_keys(&self, _: &ConnectionId, _: Side) -> Keys {
        create_keys()
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        Some(Box::new(vec![encode_public_key(self.decode_hello()?.0)]))
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        None
    }

    fn is_handshaking(&self) -> bool {
        self.received.len() < HELLO_BYTES + FINISHED_BYTES
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.received.reserve_exact(bytes.len());
        self.received.extend_from_slice(bytes);
        match self.decode_hello() {
            Some((_, name, _)) if name != self.config.protocol_name => {
                Err(TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL_ALERT).into())
            }
            _ => Ok(false),
        }
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let decode =
            |(_, _, mut bytes): (_, _, &[u8])| TransportParameters::read(self.side, &mut bytes);
        Ok(self.decode_hello().map(decode).transpose()?)
    }

    fn write_handshake(&mut self, output: &mut Vec<u8>) -> Option<Keys> {
        let has_hello = self.received.len() >= HELLO_BYTES;
        if self.side.is_client() || has_hello {
            output.extend(std::mem::take(&mut self.hello));
        }
        match self.key_count {
            0 if has_hello => {}
            1 if self.side.is_server() || !self.is_handshaking() => {
                output.extend([0; FINISHED_BYTES])
            }
            _ => return None,
        }
        self.key_count += 1;
        Some(create_keys())
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        Some(create_keys().packet)
    }

    fn is_valid_retry(&self, _: &ConnectionId, _: &[u8], _: &[u8]) -> bool {
        true
    }

    fn export_keying_material(
        &self,
        _: &mut [u8],
        _: &[u8],
        _: &[u8],
    ) -> Result<(), crypto::ExportKeyingMaterialError> {
        Err(crypto::ExportKeyingMaterialError)
    }
}

fn create_keys() -> Keys {
    Keys {
        header: KeyPair { local: Box::new(NullKey), remote: Box::new(NullKey) },
        packet: KeyPair { local: Box::new(NullKey), remote: Box::new(NullKey) },
    }
}

struct NullKey;

impl PacketKey for NullKey {
    /// quinn has filled the tag with zeros.
    fn encrypt(&self, _: u64, _: &mut [u8], _: usize) {}

    fn decrypt(&self, _: u64, _: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        let length = payload.strip_suffix(&[0; TAG_BYTES]).ok_or(CryptoError)?.len();
        payload.truncate(length);
        Ok(())
    }

    fn tag_len(&self) -> usize {
        TAG_BYTES
    }

    fn confidentiality_limit(&self) -> u64 {
        u64::MAX
    }

    fn integrity_limit(&self) -> u64 {
        u64::MAX
    }
}

impl HeaderKey for NullKey {
    fn decrypt(&self, _: usize, _: &mut [u8]) {}

    fn encrypt(&self, _: usize, _: &mut [u8]) {}

    fn sample_size(&self) -> usize {
        TAG_BYTES
    }
}
