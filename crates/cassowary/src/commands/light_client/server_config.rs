//! The clock and the signing domain without `--network`. No root proves them, so each server's
//! updates are checked with its own domain, and their age with the clocks of all servers.

use std::sync::Arc;
use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_types::{NETWORK_FORMAT_VERSION, NetworkConfig, Root, SignatureScheme};

use super::servers::{Failure, Server, Servers};

const RETRY_INTERVAL: Duration = Duration::from_secs(4);

/// Returns the configuration of `server`, which is requested through `node` if it is not known.
pub async fn fetch_config<'a>(
    node: &ApiClient,
    server: &'a Server,
    signature_scheme: SignatureScheme,
) -> Result<&'a NetworkConfig, Failure> {
    if let Some(config) = server.config.get() {
        return Ok(config);
    }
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
    };
    let result = config.validate();
    result.map_err(|error| Failure::Mismatch(format!("its configuration is invalid: {error}")))?;
    Ok(server.config.get_or_init(|| config))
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
