//! Many light clients on one node, each with a connection of its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, Event};
use cassowary_api::schema::EventTopic;
use cassowary_types::{
    LightClientOptimisticUpdate, NetworkConfig, Slot, Timestamp, TreeHash, read_system_time,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use super::connection::{LoadConnection, parse_data};

const OPTIMISTIC_UPDATE_PATH: &str = "/eth/v1/beacon/light_client/optimistic_update";
/// For the update of the last slot to reach a subscriber. A later one counts as missing.
const STREAM_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(super) enum ClientKind {
    /// Requests the optimistic update at the start of each slot, as the block arrives.
    Poller,
    /// Subscribes to both kinds of light-client events.
    Subscriber,
}

struct ClientGroup {
    config: NetworkConfig,
    slots: Range<Slot>,
    /// The first update that any client received, by its `signature_slot`.
    updates: Mutex<BTreeMap<Slot, LightClientOptimisticUpdate>>,
}

pub(super) async fn sleep_until(time: Timestamp) {
    tokio::time::sleep(time.saturating_sub(read_system_time())).await;
}

impl ClientGroup {
    /// Returns the milliseconds since the start of `slot`.
    fn receive_update(
        &self,
        slot: Slot,
        update: LightClientOptimisticUpdate,
    ) -> anyhow::Result<f64> {
        let elapsed = read_system_time().saturating_sub(self.config.get_slot_start(slot));
        let mut updates = self.updates.lock();
        let expected = updates.entry(update.signature_slot).or_insert_with(|| update.clone());
        ensure!(*expected == update, "two updates of slot {} differ", update.signature_slot);
        Ok(elapsed.as_secs_f64() * 1e3)
    }

    async fn poll_updates(&self, url: &str) -> anyhow::Result<BTreeMap<Slot, f64>> {
        let mut connection = LoadConnection::connect(url).await?;
        let mut latencies_ms = BTreeMap::new();
        for slot in self.slots.clone() {
            sleep_until(self.config.get_slot_start(slot)).await;
            let update = parse_data(connection.fetch_body(OPTIMISTIC_UPDATE_PATH).await?)?;
            latencies_ms.insert(slot, self.receive_update(slot, update)?);
        }
        Ok(latencies_ms)
    }

    async fn read_updates(&self, client: ApiClient) -> anyhow::Result<BTreeMap<Slot, f64>> {
        let topics =
            [EventTopic::LightClientOptimisticUpdate, EventTopic::LightClientFinalityUpdate];
        let mut stream = client.subscribe(&topics).await?;
        let mut latencies_ms = BTreeMap::new();
        let read_events = async {
            while let Some(event) = stream.read_event().await? {
                let Event::OptimisticUpdate(update) = event else { continue };
                let slot = update.signature_slot;
                latencies_ms.insert(slot, self.receive_update(slot, *update)?);
                if slot + 1 >= self.slots.end {
                    break;
                }
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = read_events => result?,
            () = sleep_until(self.config.get_slot_start(self.slots.end) + STREAM_TIMEOUT) => {}
        }
        Ok(latencies_ms)
    }
}

/// Runs `client_count` clients of `node` during `slots`, and compares every update with the blocks
/// of `proposer`. Returns the milliseconds from each slot's start to each client's update. A
/// subscriber's sample is infinite if only other clients received the update.
pub(super) async fn run_light_clients(
    kind: ClientKind,
    client_count: usize,
    [node, proposer]: [&ApiClient; 2],
    config: &NetworkConfig,
    slots: Range<Slot>,
) -> anyhow::Result<Vec<f64>> {
    let group = Arc::new(ClientGroup { config: config.clone(), slots, updates: Mutex::default() });
    let mut tasks = JoinSet::new();
    for _ in 0..client_count {
        let (group, url) = (Arc::clone(&group), node.get_url().to_owned());
        tasks.spawn(async move {
            match kind {
                ClientKind::Poller => group.poll_updates(&url).await,
                ClientKind::Subscriber => group.read_updates(ApiClient::new(&url)?).await,
            }
        });
    }
    let results = tasks.join_all().await.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
    let updates = std::mem::take(&mut *group.updates.lock());
    for (slot, update) in &updates {
        let block = proposer.get_block(BlockId::Slot(*slot)).await?.message;
        ensure!(
            update.attested_header.beacon.tree_hash_root() == block.parent_root
                && update.sync_aggregate == block.body.sync_aggregate,
            "the update of slot {slot} differs from the proposer's block"
        );
    }
    let slots: Vec<Slot> = match kind {
        ClientKind::Poller => group.slots.clone().collect(),
        ClientKind::Subscriber => {
            updates.range(group.slots.clone()).map(|(slot, _)| *slot).collect()
        }
    };
    let samples = results.iter().flat_map(|latencies_ms| {
        slots.iter().map(|slot| latencies_ms.get(slot).copied().unwrap_or(f64::INFINITY))
    });
    Ok(samples.collect())
}
