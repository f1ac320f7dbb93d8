//! HTTP clients that retry against nodes which are still backfilling.

use std::time::Duration;

use cassowary_api::client::ApiClient;
use cassowary_types::{NetworkConfig, get_period, read_system_time};
use tokio::task::JoinSet;

const CLIENTS_PER_NODE: usize = 4000;
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn wait_until_reachable(url: &str) -> anyhow::Result<ApiClient> {
    let client = ApiClient::new(url)?;
    while client.get_bytes("/cassowary/v1/status").await.is_err() {
        tokio::time::sleep(RETRY_INTERVAL / 10).await;
    }
    Ok(client)
}

/// Runs the clients of each of `api_urls` until the future is dropped.
pub async fn run_retrying_clients(
    config: &NetworkConfig,
    api_urls: &[String],
    report_attack: impl Fn(String),
) -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let slot_count = config.get_slot_at(read_system_time()).max(1);
    let mut tasks = JoinSet::new();
    for url in api_urls {
        let client = wait_until_reachable(url).await?;
        report_attack(format!("clients of {url}"));
        for index in 0..CLIENTS_PER_NODE {
            let client = client.clone();
            tasks.spawn(async move {
                loop {
                    let slot = rand::random_range(0..slot_count);
                    let path = match index % 8 {
                        0 => format!("/cassowary/v1/history?start_slot={slot}&count=256"),
                        1 => format!("/eth/v2/beacon/blocks/{slot}"),
                        2 => format!(
                            "/eth/v1/beacon/light_client/updates?start_period={}&count=128",
                            get_period(slot)
                        ),
                        _ => format!("/cassowary/v1/history/{slot}"),
                    };
                    _ = client.get_bytes(&path).await;
                    tokio::time::sleep(RETRY_INTERVAL.mul_f64(2.0 * rand::random::<f64>())).await;
                }
            });
        }
    }
    anyhow::ensure!(tasks.join_next().await.is_some(), "retrying-clients needs at least one --api");
    Ok(())
}
