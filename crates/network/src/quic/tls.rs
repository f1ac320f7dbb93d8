//! TLS 1.3 in which both sides prove an Ed25519 node key, as a raw public key (RFC 7250).
#![cfg_attr(not(test), deny(clippy::arithmetic_side_effects, clippy::indexing_slicing))]

use std::sync::Arc;

use cassowary_types::Root;
use cassowary_types::p2p::PeerId;
use quinn_proto::crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig};
use quinn_proto::crypto::{self, Session};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{cipher_suite, kx_group, sign};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// The TLS alert for a peer of another network or protocol version.
pub const NO_APPLICATION_PROTOCOL_ALERT: u8 = 120;
/// The DER encodings of RFC 8410 up to the 32 bytes of the key.
const PUBLIC_KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 3, 0x21, 0];
const PRIVATE_KEY_PREFIX: [u8; 16] =
    [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

pub type CryptoConfigs = (Arc<dyn crypto::ClientConfig>, Arc<dyn crypto::ServerConfig>);

pub fn format_protocol_name(wire_version: u32, genesis_root: Root) -> Vec<u8> {
    format!("cassowary/{wire_version}/{genesis_root}").into()
}

/// Returns the wire version that a completed handshake has selected, or `None` without TLS.
pub fn get_wire_version(session: &dyn Session) -> Option<u32> {
    let name = session.handshake_data()?.downcast::<HandshakeData>().ok()?.protocol?;
    str::from_utf8(&name).ok()?.split('/').nth(1)?.parse().ok()
}

/// A handshake selects the listener's first of `protocol_names` that the dialer has too, or fails.
pub fn create_configs(identity_seed: [u8; 32], protocol_names: Vec<Vec<u8>>) -> CryptoConfigs {
    let create = || -> Result<CryptoConfigs, Box<dyn std::error::Error>> {
        let secret_key = [&PRIVATE_KEY_PREFIX[..], &identity_seed].concat();
        let public_key = encode_public_key(crate::derive_peer_id(identity_seed));
        let key = Arc::new(CertifiedKey::new(
            vec![public_key],
            sign::any_eddsa_type(&secret_key.into())?,
        ));
        // The deprecation is for the lack of post-quantum key exchange. Nodes send only public data.
        #[allow(deprecated)]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![kx_group::X25519],
            ..rustls::crypto::ring::default_provider()
        });

        let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(NodeKeyVerifier))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.alpn_protocols = protocol_names.clone();
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(NodeKeyVerifier))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = protocol_names;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        let client = Arc::new(QuicClientConfig::try_from(client)?);
        Ok((client, Arc::new(QuicServerConfig::try_from(server)?)))
    };
    create().expect("any 32 bytes are an Ed25519 key, and QUIC supports the cipher suite")
}

pub fn encode_public_key(peer: PeerId) -> CertificateDer<'static> {
    [&PUBLIC_KEY_PREFIX[..], &peer.0[..]].concat().into()
}

fn decode_public_key(key: &CertificateDer<'_>) -> Result<PeerId, Error> {
    let key = key.strip_prefix(&PUBLIC_KEY_PREFIX).and_then(|key| Root::try_from(key).ok());
    key.map(PeerId).ok_or(CertificateError::BadEncoding.into())
}

/// Returns the identity that the peer of a completed handshake has proven.
pub fn get_peer_id(session: &dyn Session) -> Option<PeerId> {
    let keys = session.peer_identity()?.downcast::<Vec<CertificateDer<'static>>>().ok()?;
    decode_public_key(keys.first()?).ok()
}

/// Accepts any Ed25519 key that signs the handshake. The caller decides whether it is the expected one.
#[derive(Debug)]
struct NodeKeyVerifier;

fn verify_signature(
    message: &[u8],
    key: &CertificateDer<'_>,
    signature: &DigitallySignedStruct,
) -> Result<HandshakeSignatureValid, Error> {
    ring::signature::UnparsedPublicKey::new(&ring::signature::ED25519, decode_public_key(key)?.0)
        .verify(message, signature.signature())
        .map(|()| HandshakeSignatureValid::assertion())
        .map_err(|_| CertificateError::BadSignature.into())
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_signature(message, key, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for NodeKeyVerifier {
    implement_signature_methods!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        decode_public_key(key).map(|_| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for NodeKeyVerifier {
    implement_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        decode_public_key(key).map(|_| ClientCertVerified::assertion())
    }
}
