//! The fork-choice tree and its leaves.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use cassowary_fork_choice::BlockWeights;
use cassowary_types::{Checkpoint, Gwei, PayloadStatus, Root, Slot};
use serde::Serialize;
use serde_json::json;
use serde_utils::quoted_u64;

use super::{RequestAccount, SharedServer};
use crate::block_reader::BlockReader;
use crate::encoding::{Encoded, encode_data};
use crate::error::{ApiError, ApiResult};
use crate::server::Server;
use crate::{BlockId, ForkChoiceDump, Query};

/// A block's three nodes and their JSON.
const BLOCK_WORKING_BYTES: usize = 4 * 1024;

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
enum NodeStatus {
    Pending,
    Empty,
    Full,
}

/// The Beacon API's `NodeV2`.
#[derive(Clone, Copy, Serialize)]
struct TreeNode {
    #[serde(with = "quoted_u64")]
    slot: Slot,
    block_root: Root,
    payload_status: NodeStatus,
    parent_root: Root,
    parent_payload_status: Option<NodeStatus>,
    justified_checkpoint: Checkpoint,
    finalized_checkpoint: Checkpoint,
    #[serde(with = "quoted_u64")]
    weight: Gwei,
    validity: &'static str,
    execution_block_hash: Root,
    #[serde(with = "quoted_u64")]
    payload_attester_count: u64,
    #[serde(with = "quoted_u64")]
    payload_availability_yes_count: u64,
    #[serde(with = "quoted_u64")]
    payload_data_availability_yes_count: u64,
    extra_data: NodeExtraData,
}

#[derive(Clone, Copy, Serialize)]
struct NodeExtraData {
    unrealized_justified_checkpoint: Checkpoint,
}

#[derive(Serialize)]
struct Tree {
    justified_checkpoint: Checkpoint,
    finalized_checkpoint: Checkpoint,
    fork_choice_nodes: Vec<TreeNode>,
    extra_data: serde_json::Value,
}

#[derive(Clone, Copy)]
pub struct BidHashes {
    parent_payload_hash: Root,
    payload_hash: Root,
}

/// By block root. The bids are read on the API's threads, since that can take the disk.
pub type BidCache = quick_cache::sync::Cache<Root, BidHashes>;

fn read_bid_hashes(server: &Server, root: Root) -> ApiResult<BidHashes> {
    server.bid_cache.get_or_insert_with(&root, || {
        let reader = BlockReader::new(server);
        let (_, bid) = reader.read_outline(reader.locate_block(BlockId::Root(root))?)?;
        Ok(BidHashes {
            parent_payload_hash: bid.parent_payload_hash,
            payload_hash: bid.payload_hash,
        })
    })
}

/// Yields a block's pending node, its empty node, and its full node if the payload is stored.
fn iter_nodes(
    weights: &BlockWeights,
    bid: BidHashes,
    has_parent: bool,
) -> impl Iterator<Item = TreeNode> + use<> {
    let block = &weights.block;
    let parent_status = match block.parent_payload {
        PayloadStatus::Empty => NodeStatus::Empty,
        PayloadStatus::Full => NodeStatus::Full,
    };
    let pending = TreeNode {
        slot: block.slot,
        block_root: block.root,
        payload_status: NodeStatus::Pending,
        parent_root: block.parent_root,
        parent_payload_status: has_parent.then_some(parent_status),
        justified_checkpoint: block.justified,
        finalized_checkpoint: block.finalized,
        weight: weights.weight,
        validity: "valid",
        execution_block_hash: bid.parent_payload_hash,
        payload_attester_count: (weights.ptc_present_count + weights.ptc_missing_count) as u64,
        payload_availability_yes_count: weights.ptc_present_count as u64,
        payload_data_availability_yes_count: weights.ptc_present_count as u64,
        extra_data: NodeExtraData { unrealized_justified_checkpoint: block.unrealized_justified },
    };
    let empty = TreeNode {
        payload_status: NodeStatus::Empty,
        parent_root: block.root,
        parent_payload_status: Some(NodeStatus::Pending),
        weight: weights.empty_weight,
        ..pending
    };
    let full = TreeNode {
        payload_status: NodeStatus::Full,
        weight: weights.full_weight,
        execution_block_hash: bid.payload_hash,
        ..empty
    };
    [pending, empty].into_iter().chain(weights.has_payload.then_some(full))
}

/// Also returns the working memory that a response about the dump needs.
async fn fetch_dump(server: &Server) -> ApiResult<(Arc<ForkChoiceDump>, usize)> {
    server.require_snapshot()?;
    let build_query = |reply| Query::ForkChoice { reply };
    let dump = server.fork_choice_query.fetch_answer(&server.queries, (), build_query).await?;
    let working_bytes = dump.blocks.len() * BLOCK_WORKING_BYTES;
    Ok((dump, working_bytes))
}

pub async fn get_fork_choice(
    State(server): SharedServer,
    Extension(account): RequestAccount,
) -> ApiResult<Encoded> {
    let (dump, working_bytes) = fetch_dump(&server).await?;
    let encode = move |server: &Server| {
        let ForkChoiceDump { blocks, omitted_block_count, .. } = &*dump;
        let roots: HashSet<Root> = blocks.iter().map(|weights| weights.block.root).collect();
        let mut fork_choice_nodes = Vec::with_capacity(3 * blocks.len());
        for weights in blocks {
            let bid = read_bid_hashes(server, weights.block.root)?;
            let has_parent = roots.contains(&weights.block.parent_root);
            fork_choice_nodes.extend(iter_nodes(weights, bid, has_parent));
        }
        Ok(encode_data(Tree {
            justified_checkpoint: dump.justified,
            finalized_checkpoint: dump.finalized,
            fork_choice_nodes,
            extra_data: json!({ "omitted_block_count": omitted_block_count.to_string() }),
        }))
    };
    server.run_large_read_task(&account, working_bytes, encode).await
}

/// Lists each branch of the dump, full or empty, that no block extends, newest first.
pub async fn get_heads(
    State(server): SharedServer,
    Extension(account): RequestAccount,
) -> ApiResult<Encoded> {
    let (dump, working_bytes) = fetch_dump(&server).await?;
    if dump.omitted_block_count > 0 {
        let cause = "finality has stalled, and /eth/v2/debug/fork_choice has the newest blocks";
        return Err(ApiError::NotHeld { subject: "the list of all heads".into(), cause });
    }
    let encode = move |_: &Server| {
        let blocks = dump.blocks.iter();
        let extended_branches: HashSet<_> = blocks
            .clone()
            .map(|weights| (weights.block.parent_root, weights.block.parent_payload))
            .collect();
        let branches = blocks.rev().flat_map(|weights| {
            let statuses = weights.has_payload.then_some(PayloadStatus::Full).into_iter();
            statuses.chain([PayloadStatus::Empty]).map(|status| (&weights.block, status))
        });
        let leaves = branches
            .filter(|(block, status)| !extended_branches.contains(&(block.root, *status)))
            .map(|(block, status)| {
                json!({
                    "root": block.root,
                    "slot": block.slot.to_string(),
                    "payload_status": status,
                    "execution_optimistic": false,
                })
            });
        Ok(encode_data(leaves.collect::<Vec<_>>()))
    };
    server.run_large_read_task(&account, working_bytes, encode).await
}
