//! The connector's requests to its node.

use std::time::Duration;

use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError};
use cassowary_api::schema::EventTopic;
use cassowary_types::{NetworkConfig, TreeHash};
use tokio::sync::watch;

use crate::EngineError;
use crate::machine::{BlockSummary, NodeRequest, NodeView, Response};

/// A node can wait 8 s for the holders of an old payload.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

pub async fn send_request(node: &ApiClient, request: NodeRequest) -> Result<Response, ClientError> {
    match request {
        NodeRequest::Block(id) => {
            Ok(Response::Block(BlockSummary::new(&node.get_block(id).await?.message)))
        }
        NodeRequest::Payload(slot) => {
            Ok(Response::Payload(node.get_envelope(BlockId::Slot(slot)).await?.message.payload))
        }
        NodeRequest::Ancestors { first_slot, count, finalized_root } => {
            let records = node.get_history_records(first_slot, count, Some(finalized_root)).await?;
            let ancestors = (first_slot..).zip(records).map(|(slot, record)| {
                let result = record.verify(slot, finalized_root);
                result.map_err(|error| ClientError::Malformed(error.to_string()))?;
                Ok((record.header.slot, record.header.tree_hash_root()))
            });
            ancestors.collect::<Result<_, _>>().map(Response::Ancestors)
        }
    }
}

/// Publishes the view after each event, and once a slot, since a stream can fall silent.
async fn publish_views(
    node: &ApiClient,
    config: &NetworkConfig,
    views: &watch::Sender<Option<NodeView>>,
    has_failed: &mut bool,
) -> Result<Option<EngineError>, ClientError> {
    let mut stream = node.subscribe(&[EventTopic::HeadV2, EventTopic::FinalizedCheckpoint]).await?;
    let genesis = node.get_genesis().await?;
    let actual = (genesis.genesis_time, genesis.genesis_validators_root);
    let expected = (config.genesis_time, config.genesis_validators_root);
    if actual != expected {
        return Ok(Some(EngineError::OtherNetwork { actual, expected }));
    }
    loop {
        let status = node.get_status().await?;
        *has_failed = false;
        if let (Some(head), Some(justified), Some(finalized)) =
            (status.head, status.justified, status.finalized)
        {
            let view = Some(NodeView { head, justified_root: justified.root, finalized });
            views.send_if_modified(|current| std::mem::replace(current, view) != view);
        }
        let event = tokio::time::timeout(config.get_slot_duration(), stream.read_event()).await;
        if matches!(event.ok().transpose()?, Some(None)) {
            return Ok(None);
        }
    }
}

/// Returns only if the node is of another network.
pub async fn watch_node(
    node: &ApiClient,
    config: &NetworkConfig,
    views: watch::Sender<Option<NodeView>>,
) -> EngineError {
    let mut has_failed = false;
    loop {
        match publish_views(node, config, &views, &mut has_failed).await {
            Ok(Some(error)) => return error,
            Err(error) if !std::mem::replace(&mut has_failed, true) => {
                tracing::warn!(node = node.get_url(), %error, "cannot follow the node");
            }
            _ => {}
        }
        tokio::time::sleep((config.get_slot_duration() / 12).min(MAX_RECONNECT_INTERVAL)).await;
    }
}
