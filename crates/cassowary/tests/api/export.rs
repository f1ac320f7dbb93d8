//! `cassowary checkpoint export` detects damage to the bytes that no root covers.

use axum::Router;
use axum::http::Uri;
use axum::response::IntoResponse;
use cassowary_api::CHECKSUM_HEADER;
use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
use cassowary_types::{Encode, read_system_time};

use crate::fixture::{TestNode, create_chain_builder};
use crate::light_client::start_server;

/// Exports through a proxy that flips a bit of the last `damaged_bytes` in the download. Returns the
/// log if the export fails, which must then leave no file.
async fn export_through_proxy(
    node: &TestNode,
    damaged_bytes: Option<&[u8]>,
    has_checksum: bool,
) -> Result<(), String> {
    let (mut body, checksum) = node.client.get_checkpoint_with_checksum().await.unwrap();
    if let Some(bytes) = damaged_bytes {
        let offset = body.windows(bytes.len()).rposition(|window| window == bytes).unwrap();
        body[offset + 5] ^= 1;
    }
    let header = has_checksum.then(|| [(CHECKSUM_HEADER, checksum.unwrap().to_string())]);
    let client = node.client.clone();
    let answer_request = async move |uri: Uri| match uri.path() {
        "/cassowary/v1/checkpoint" => (header, body).into_response(),
        path => client.get_bytes(path).await.unwrap().into_response(),
    };
    let url = start_server(Router::new().fallback(answer_request)).await;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("export");
    let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_cassowary"));
    command.args(["checkpoint", "export", "--api", &url, "--output"]).arg(&path);
    let output = command.output().await.unwrap();
    assert_eq!(path.exists(), output.status.success());
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

#[tokio::test]
async fn damaged_block_signature_is_detected_with_and_without_a_checksum() {
    let mut builder = create_chain_builder(170);
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    node.extend_chain(&mut builder, 1..=170);
    let signature = node.chain.get_finalized_anchor().block.signature.as_ssz_bytes();
    for (has_checksum, expected) in [(true, "has the checksum"), (false, "confirm the signature")] {
        assert_eq!(export_through_proxy(&node, None, has_checksum).await, Ok(()));
        let log = export_through_proxy(&node, Some(&signature), has_checksum).await.unwrap_err();
        assert!(log.contains(expected), "{log}");
    }
}

#[tokio::test]
async fn damaged_key_of_a_deposit_is_detected() {
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        genesis_time: read_system_time().as_secs() - 330,
        slot_duration_ms: 1000,
        parameters: Some(Default::default()),
        ..GenesisOptions::default()
    });
    let mut node = TestNode::start(builder.get_config(), builder.get_anchor(), true).await;
    let action = builder.build_deposits(0, 1, 32);
    let operations = vec![builder.sign_operation(0, action)];
    node.add_block(&mut builder, &BlockOptions { operations, ..Default::default() });
    node.extend_chain(&mut builder, 2..=330);
    let registry = node.chain.get_finalized_anchor().state.get_registry();
    let key = registry.get_validator_keys()[64].as_ssz_bytes();
    assert_eq!(export_through_proxy(&node, None, true).await, Ok(()));
    for (has_checksum, expected) in [(true, "has the checksum"), (false, "lacks the header")] {
        let log = export_through_proxy(&node, Some(&key), has_checksum).await.unwrap_err();
        assert!(log.contains(expected), "{log}");
    }
}
