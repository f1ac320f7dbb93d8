//! The clock and the signing domain that each server claims, for a client without `--network`.

use std::sync::Arc;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_types::{NETWORK_FORMAT_VERSION, NetworkConfig, Root, SignatureScheme};

use super::servers::{Failure, Server, Servers};

const RETRY_INTERVAL: Duration = Duration::from_secs(4);

/// Requests the configuration of `server` through `node`, and remembers it.
pub async fn fetch_config(
    node: &ApiClient,
    server: &Server,
    signature_scheme: SignatureScheme,
) -> Result<NetworkConfig, Failure> {
    let (genesis, spec) = (node.get_genesis().await?, node.get_spec().await?);
    let slot_duration_ms = spec.get("SLOT_DURATION_MS").and_then(|text| text.parse().ok());
    let config = NetworkConfig {
        format_version: NETWORK_FORMAT_VERSION,
        signature_scheme,
        genesis_time: genesis.genesis_time,
        slot_duration_ms: slot_duration_ms
            .ok_or_else(|| Failure::Mismatch("the spec has no valid SLOT_DURATION_MS".into()))?,
        // No light-client check reads it.
        genesis_block_root: Root::ZERO,
        genesis_validators_root: genesis.genesis_validators_root,
        boot_nodes: Vec::new(),
        schedule: Default::default(),
    };
    let result = config.validate();
    result.map_err(|error| Failure::Mismatch(format!("its configuration is invalid: {error}")))?;
    Ok(server.config.lock().insert(config).clone())
}

/// Asks each server in the background, until it has answered or is dropped.
pub fn spawn_config_requests(servers: &Servers, signature_scheme: SignatureScheme) {
    for server in servers.iter().map(Arc::downgrade) {
        tokio::spawn(async move {
            while let Some(server) = server.upgrade()
                && fetch_config(&server.client, &server, signature_scheme).await.is_err()
            {
                drop(server);
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        });
    }
}
