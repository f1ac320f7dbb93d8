use std::os::unix::fs::PermissionsExt;

use cassowary_protocol::signer::SignerEvent;
use cassowary_types::NetworkConfig;
use tokio::net::TcpListener;

use super::*;
use crate::signer::{SignerLink, SignerLinkOptions};

const TEXT: &str = "0123456789abcdef0123456789abcdef";

fn read_token(contents: &[u8], mode: u32) -> Result<SignerToken, TokenError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), contents).unwrap();
    std::fs::set_permissions(file.path(), std::fs::Permissions::from_mode(mode)).unwrap();
    SignerToken::read_file(file.path())
}

type Accepted = io::Result<(usize, FrameReader, FrameWriter)>;

/// Connects a node with `token` and `genesis_root` to a signer with the tokens 1 and 2, on the network `Root::ZERO`.
async fn connect(
    token: u8,
    genesis_root: Root,
) -> (io::Result<(FrameReader, FrameWriter)>, Accepted) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, token) = (socket.local_addr().unwrap().to_string(), SignerToken([token; 32]));
    let tokens = [1, 2].map(|byte| SignerToken([byte; 32]));
    let accept = async { accept_node(socket.accept().await?.0, &tokens, Root::ZERO).await };
    tokio::join!(connect_to_signer(&address, &token, genesis_root), accept)
}

#[test]
fn a_token_is_the_same_however_an_editor_saves_it() {
    let expected = read_token(TEXT.as_bytes(), 0o600).unwrap();
    for text in [format!("{TEXT}\n"), format!("\u{feff}{TEXT}\r\n")] {
        assert_eq!(read_token(text.as_bytes(), 0o600).unwrap(), expected);
    }
    assert!(
        read_token(&[[b' '; 16], std::array::from_fn(|it| 0xf0 + it as u8)].concat(), 0o400)
            .is_ok()
    );
}

#[test]
fn a_short_long_guessable_or_readable_token_file_is_refused() {
    for (contents, mode, expected) in [
        (format!("{}\n", &TEXT[1..]), 0o600, "32 to 4096 bytes"),
        (TEXT.repeat(200), 0o600, "32 to 4096 bytes"),
        ("correct horse battery staple, and more".into(), 0o600, "look random"),
        ("the-token-of-our-signer-for-node-1".into(), 0o600, "look random"),
        ("a".repeat(64), 0o600, "look random"),
        (TEXT.into(), 0o644, "chmod 600"),
    ] {
        let message = read_token(contents.as_bytes(), mode).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn frames_of_any_size_up_to_the_limit_arrive_whole() {
    let (node, signer) = connect(2, Root::ZERO).await;
    let ((_, mut writer), (token_index, mut reader, _writer)) = (node.unwrap(), signer.unwrap());
    assert_eq!(token_index, 1);
    for length in [0, 1, MAX_PLAINTEXT_BYTES - 4, MAX_PLAINTEXT_BYTES - 3, 300_000] {
        let frame = Vec::from_iter((0..length).map(|index| index as u8));
        let (written, read) = tokio::join!(writer.write_frame(&frame), reader.read_frame(length));
        assert_eq!((written.unwrap(), read.unwrap()), ((), frame));
    }
    writer.write_frame(&[0; 11]).await.unwrap();
    assert!(reader.read_frame(10).await.unwrap_err().to_string().contains("at most 10 bytes"));
}

#[tokio::test]
async fn another_token_or_network_fails_on_both_sides_with_its_cause() {
    for (token, genesis_root, expected) in
        [(3, Root::ZERO, "token"), (1, Root::repeat_byte(1), "--network")]
    {
        let (node, signer) = connect(token, genesis_root).await;
        for error in [node.err().unwrap(), signer.err().unwrap()] {
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}

#[tokio::test]
async fn a_repeated_message_fails() {
    let (node, signer) = connect(1, Root::ZERO).await;
    let ((_, mut writer), (_, mut reader, _writer)) = (node.unwrap(), signer.unwrap());
    writer.write_frame(b"vote").await.unwrap();
    writer.nonce -= 1;
    writer.write_frame(b"vote").await.unwrap();
    assert_eq!(reader.read_frame(4).await.unwrap(), b"vote");
    assert!(reader.read_frame(4).await.is_err());
}

#[tokio::test]
async fn a_node_closes_a_connection_on_which_it_has_dropped_a_frame() {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, token) = (socket.local_addr().unwrap().to_string(), SignerToken([1; 32]));
    // No idle timeout ends the connection first.
    let config = cassowary_state::ChainBuilder::new(1, 64).get_config().clone();
    let config = NetworkConfig { slot_duration_ms: 3_600_000, ..config };
    let (tokens, genesis_root) = ([token.clone()], config.genesis_block_root);
    let mut link = SignerLink::start(SignerLinkOptions { address, token }, config).unwrap();
    let _unread = accept_node(socket.accept().await.unwrap().0, &tokens, genesis_root).await;
    assert!(matches!(link.events.recv().await, Some(SignerEvent::Connected)));
    // The sockets' buffers take a part of these 256 MiB.
    (0..4096).for_each(|_| link.send_frame(vec![0; 1 << 16]));
    let event = tokio::time::timeout(Duration::from_secs(60), link.events.recv()).await;
    assert!(matches!(event, Ok(Some(SignerEvent::Disconnected))));
}
