//! The connector's requests to its node.

use std::sync::Arc;
use std::time::Duration;

use cassowary_api::BlockId;
use cassowary_api::client::{ApiClient, ClientError, Event};
use cassowary_api::schema::EventTopic;
use cassowary_node::builder::BidMatcher;
use cassowary_types::{NetworkConfig, Root, TreeHash};
use tokio::sync::watch;

use crate::EngineError;
use crate::machine::{BlockSummary, NodeRequest, NodeView, Response};
use crate::rules::DerivationRules;

/// A node can wait 8 s for the holders of an old payload.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

/// The latest of each kind of the node's announcements.
pub struct Announcements {
    pub views: watch::Sender<Option<NodeView>>,
    /// The roots of the blocks whose payloads it has stored.
    pub stored_roots: watch::Sender<Root>,
}

pub async fn send_request(
    node: &ApiClient,
    request: NodeRequest,
    rules: Arc<DerivationRules>,
    own_bids: Option<&BidMatcher>,
) -> Result<Response, ClientError> {
    match request {
        NodeRequest::Block(id) => {
            let block = node.get_block(id).await?.message;
            let has_own_bid =
                own_bids.is_some_and(|it| it.is_own_bid(&block.body.signed_execution_payload_bid));
            Ok(Response::Block(BlockSummary::new(&block, has_own_bid)))
        }
        NodeRequest::Payload(slot) => {
            let payload = node.get_envelope(BlockId::Slot(slot)).await?.message.payload;
            let decoded = tokio::task::spawn_blocking(move || rules.decode_payload(&payload)).await;
            Ok(Response::Payload(
                decoded.unwrap_or_else(|it| std::panic::resume_unwind(it.into_panic())),
            ))
        }
        NodeRequest::BidParents(slot) => node.get_bid_parents(slot).await.map(Response::BidParents),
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
    Announcements { views, stored_roots }: &Announcements,
    has_failed: &mut bool,
) -> Result<Option<EngineError>, ClientError> {
    let topics =
        [EventTopic::HeadV2, EventTopic::FinalizedCheckpoint, EventTopic::ExecutionPayload];
    let mut stream = node.subscribe(&topics).await?;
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
        match event.ok().transpose()? {
            Some(None) => return Ok(None),
            Some(Some(Event::Payload(event))) => _ = stored_roots.send_replace(event.block_root),
            _ => {}
        }
    }
}

/// Returns only if the node is of another network.
pub async fn watch_node(
    node: &ApiClient,
    config: &NetworkConfig,
    announcements: Announcements,
) -> EngineError {
    let mut has_failed = false;
    loop {
        match publish_views(node, config, &announcements, &mut has_failed).await {
            Ok(Some(error)) => return error,
            Err(error) if !std::mem::replace(&mut has_failed, true) => {
                tracing::warn!(node = node.get_url(), %error, "cannot follow the node");
            }
            _ => {}
        }
        tokio::time::sleep((config.get_slot_duration() / 12).min(MAX_RECONNECT_INTERVAL)).await;
    }
}
