//! A model of the node's block tree. It knows each block's execution head by construction.

use std::collections::HashMap;

use alloy_primitives::{Address, Bloom, Bytes, U256};
use alloy_rpc_types_engine::{ExecutionPayloadV1, ExecutionPayloadV2, ExecutionPayloadV3};
use cassowary_api::BlockId;
use cassowary_api::schema::BidParent;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::hash::hash_parts;
use cassowary_types::{
    Checkpoint, ExecutionPayload, Head, NetworkConfig, PayloadStatus, Root, Signature,
    SignatureScheme, Slot, VariableList,
};

use crate::machine::{BlockSummary, NodeRequest, NodeView, Response};
use crate::rules::{DerivationRules, ExecutionBlock, ExecutionConfig, ExecutionHead, Fork};

pub const GENESIS_TIME: u64 = 1_800_000_000;
/// The model client rejects a block with this transaction.
pub const FAILING_TRANSACTION: Bytes = Bytes::from_static(b"\x02failing");

pub fn create_rules(slot_duration_ms: u64, genesis_timestamp: u64) -> DerivationRules {
    let network = NetworkConfig {
        format_version: 1,
        signature_scheme: SignatureScheme::StandIn,
        genesis_time: GENESIS_TIME,
        slot_duration_ms,
        genesis_block_root: Root::repeat_byte(1),
        genesis_validators_root: Root::repeat_byte(2),
        boot_nodes: Vec::new(),
        schedule: Default::default(),
    };
    let (fork, genesis_hash) = (Fork::Prague, Root::repeat_byte(3));
    let execution =
        ExecutionConfig { rules_version: 1, chain_id: 7, fork, genesis_hash, genesis_timestamp };
    DerivationRules { network, execution }
}

/// Returns a block on the block `parent_hash`, which has `parent_number`.
pub fn create_block(
    (parent_hash, parent_number): (Root, u64),
    timestamp: u64,
    prev_randao: Root,
    parent_beacon_block_root: Root,
) -> ExecutionBlock {
    let payload_inner = ExecutionPayloadV1 {
        parent_hash,
        fee_recipient: Address::ZERO,
        state_root: Root::ZERO,
        receipts_root: Root::ZERO,
        logs_bloom: Bloom::ZERO,
        prev_randao,
        block_number: parent_number + 1,
        gas_limit: 30_000_000,
        gas_used: 21_000,
        timestamp,
        extra_data: Bytes::new(),
        base_fee_per_gas: U256::from(7),
        block_hash: Root::ZERO,
        transactions: vec![Bytes::from_static(b"\x02transfer")],
    };
    let payload_inner = ExecutionPayloadV2 { payload_inner, withdrawals: Vec::new() };
    let payload = ExecutionPayloadV3 { payload_inner, blob_gas_used: 0, excess_blob_gas: 0 };
    seal_block(ExecutionBlock { payload, parent_beacon_block_root, requests: Vec::new() })
}

fn seal_block(mut block: ExecutionBlock) -> ExecutionBlock {
    block.payload.payload_inner.payload_inner.block_hash = block.compute_hash(Fork::Prague);
    block
}

/// What a builder puts into a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Valid,
    /// Passes the checks, and fails in the client.
    Failing,
    /// Extends the last failing block, or the last block of this kind after it.
    AfterFailing,
    Empty,
    TrailingByte,
    /// The payload of the newest executed block again.
    Replayed,
    OldParent,
    OtherNumber,
    FutureTimestamp,
    OtherRandao,
    OtherBeaconRoot,
    Withdrawal,
    BlobGas,
    BlobTransaction,
    /// Has the hash of a valid block, and another state root.
    BorrowedHash,
    LongExtraData,
    UnorderedRequests,
}

/// The kinds that a client must never see.
pub const TRAPS: [Kind; 14] = [
    Kind::Empty,
    Kind::TrailingByte,
    Kind::Replayed,
    Kind::OldParent,
    Kind::OtherNumber,
    Kind::FutureTimestamp,
    Kind::OtherRandao,
    Kind::OtherBeaconRoot,
    Kind::Withdrawal,
    Kind::BlobGas,
    Kind::BlobTransaction,
    Kind::BorrowedHash,
    Kind::LongExtraData,
    Kind::UnorderedRequests,
];

#[derive(Clone)]
pub struct ModelBlock {
    pub summary: BlockSummary,
    pub payload: ExecutionPayload,
    pub mix: Root,
    /// The execution heads of the empty and the full branch.
    pub heads: [ExecutionHead; 2],
}

pub struct ModelChain {
    pub rules: DerivationRules,
    pub blocks: HashMap<Root, ModelBlock>,
    pub view: NodeView,
    /// Whether the next proposer extends the payload of an empty head.
    pub extends_payload: bool,
    /// The valid and the failing execution blocks, by hash.
    pub execution_blocks: HashMap<Root, ExecutionBlock>,
    /// The failing blocks and their descendants, in the order of their creation.
    pub failing_hashes: Vec<Root>,
}

impl ModelChain {
    pub fn new(rules: DerivationRules) -> Self {
        let root = rules.network.genesis_block_root;
        let parent = BidParent { parent_block_root: Root::ZERO, parent_payload_hash: Root::ZERO };
        let (payload_hash, randao_reveal) = (Root::repeat_byte(0xff), Signature::default());
        let genesis = ModelBlock {
            summary: BlockSummary {
                root,
                slot: 0,
                parent,
                payload_hash,
                randao_reveal,
                has_own_bid: false,
            },
            payload: ExecutionPayload::default(),
            mix: rules.compute_initial_mix(),
            heads: [rules.get_genesis_head(); 2],
        };
        let head = Head { root, slot: 0, payload_status: PayloadStatus::Empty };
        let view =
            NodeView { head, justified_root: root, finalized: Checkpoint { epoch: 0, root } };
        Self {
            rules,
            blocks: [(root, genesis)].into(),
            view,
            extends_payload: false,
            execution_blocks: HashMap::new(),
            failing_hashes: Vec::new(),
        }
    }

    fn get_timestamp(&self, slot: Slot) -> u64 {
        GENESIS_TIME + slot * self.rules.network.slot_duration_ms / 1000
    }

    pub fn get_head(&self, branch: Head) -> ExecutionHead {
        self.blocks[&branch.root].heads[usize::from(branch.payload_status == PayloadStatus::Full)]
    }

    pub fn get_finalized_head(&self) -> ExecutionHead {
        self.blocks[&self.view.finalized.root].heads[0]
    }

    pub fn get_bid_parent(&self, branch: Head) -> BidParent {
        let block = &self.blocks[&branch.root].summary;
        let parent_payload_hash = match branch.payload_status {
            PayloadStatus::Full => block.payload_hash,
            PayloadStatus::Empty => block.parent.parent_payload_hash,
        };
        BidParent { parent_block_root: branch.root, parent_payload_hash }
    }

    /// Returns the last block at or before `slot` among `root` and its ancestors.
    pub fn find_ancestor(&self, root: Root, slot: Slot) -> &ModelBlock {
        let get_parent = |it: &&ModelBlock| self.blocks.get(&it.summary.parent.parent_block_root);
        let mut ancestors = std::iter::successors(self.blocks.get(&root), get_parent);
        ancestors.find(|block| block.summary.slot <= slot).unwrap()
    }

    /// Returns `None` if no block of `slot` is valid on `branch`.
    pub fn create_valid_block(&self, branch: Head, slot: Slot) -> Option<ExecutionBlock> {
        let (parent, timestamp) = (self.get_head(branch), self.get_timestamp(slot));
        let parent_timestamp = match parent.number {
            0 => self.rules.execution.genesis_timestamp,
            _ => self.get_timestamp(parent.slot),
        };
        (timestamp > parent_timestamp).then(|| self.create_derived_block(branch, slot))
    }

    fn create_derived_block(&self, branch: Head, slot: Slot) -> ExecutionBlock {
        let (parent, mix) = (self.get_head(branch), self.blocks[&branch.root].mix);
        create_block((parent.hash, parent.number), self.get_timestamp(slot), mix, branch.root)
    }

    pub fn create_content(&self, branch: Head, slot: Slot, kind: Kind) -> Vec<u8> {
        let mut block = self.create_derived_block(branch, slot);
        let previous = self.execution_blocks.get(&self.get_head(branch).hash);
        let fields = &mut block.payload.payload_inner.payload_inner;
        match kind {
            Kind::Valid => {}
            Kind::Failing => fields.transactions.push(FAILING_TRANSACTION),
            Kind::AfterFailing => {
                fields.parent_hash = self.failing_hashes.last().copied().unwrap_or_default()
            }
            Kind::Empty => return Vec::new(),
            // With requests, the byte would be part of the last one.
            Kind::TrailingByte => return [block.encode(), vec![0]].concat(),
            Kind::Replayed => return previous.map(ExecutionBlock::encode).unwrap_or_default(),
            Kind::OldParent => {
                fields.parent_hash = previous.map_or(Root::ZERO, |it| it.get_fields().parent_hash)
            }
            Kind::OtherNumber => fields.block_number += 1,
            Kind::FutureTimestamp => fields.timestamp += 31 * 365 * 86_400,
            Kind::OtherRandao => fields.prev_randao = Root::ZERO,
            Kind::OtherBeaconRoot => block.parent_beacon_block_root = Root::ZERO,
            Kind::Withdrawal => {
                let amount = 1_000_000 * 1_000_000_000;
                let withdrawal = alloy_eips::eip4895::Withdrawal { amount, ..Default::default() };
                block.payload.payload_inner.withdrawals.push(withdrawal)
            }
            Kind::BlobGas => block.payload.blob_gas_used = 1 << 17,
            Kind::BlobTransaction => fields.transactions.push(Bytes::from_static(b"\x03blob")),
            Kind::BorrowedHash => {
                fields.state_root = Root::repeat_byte(9);
                return block.encode();
            }
            Kind::LongExtraData => fields.extra_data = vec![0; 33].into(),
            Kind::UnorderedRequests => block.requests = vec![[1, 0].into(), [0, 0].into()],
        }
        seal_block(block).encode()
    }

    /// Adds a child of `branch`, and makes its empty branch the head.
    pub fn add_block(&mut self, branch: Head, slot: Slot, kind: Kind) {
        self.insert_block(branch, slot, kind, self.create_content(branch, slot, kind));
    }

    /// Extends the head by a full block whose `content` a client has built, on any execution parent.
    pub fn add_content(&mut self, content: Vec<u8>) {
        let (branch, slot) = (self.view.head, self.view.head.slot + 1);
        let is_valid = content == self.create_content(branch, slot, Kind::Valid);
        let block = self.rules.decode_block(&content).unwrap();
        self.execution_blocks.insert(block.get_fields().block_hash, block);
        self.insert_block(
            branch,
            slot,
            if is_valid { Kind::Valid } else { Kind::OldParent },
            content,
        );
        self.blocks.get_mut(&self.view.head.root).unwrap().summary.has_own_bid = true;
        self.view.head.payload_status = PayloadStatus::Full;
    }

    fn insert_block(&mut self, branch: Head, slot: Slot, kind: Kind, content: Vec<u8>) {
        let parent = self.get_bid_parent(branch);
        if matches!(kind, Kind::Failing | Kind::AfterFailing) {
            self.failing_hashes
                .push(self.rules.decode_block(&content).unwrap().get_fields().block_hash);
        }
        let mut heads = [self.get_head(branch); 2];
        if matches!(kind, Kind::Valid | Kind::Failing)
            && self.create_valid_block(branch, slot).is_some()
        {
            let block = self.rules.decode_block(&content).unwrap();
            let (hash, number) = (block.get_fields().block_hash, heads[0].number + 1);
            self.execution_blocks.insert(hash, block);
            if kind == Kind::Valid {
                heads[1] = ExecutionHead { hash, number, slot };
            }
        }
        let transactions = VariableList::new(content).unwrap();
        let payload =
            ExecutionPayload { parent_hash: parent.parent_payload_hash, slot, transactions };
        let root = hash_parts(&[&self.blocks.len().to_le_bytes()]);
        let randao_reveal = Signature([root.0; 3].as_flattened().try_into().unwrap());
        let mut mix = self.blocks[&branch.root].mix;
        if self.get_timestamp(slot) > self.rules.execution.genesis_timestamp {
            mix = hash_parts(&[mix.as_slice(), randao_reveal.0.as_slice()]);
        }
        let summary = BlockSummary {
            root,
            slot,
            parent,
            payload_hash: payload.compute_hash(),
            randao_reveal,
            has_own_bid: false,
        };
        self.blocks.insert(root, ModelBlock { summary, payload, mix, heads });
        self.view.head = Head { root, slot, payload_status: PayloadStatus::Empty };
    }

    /// Extends the head by one block for each of `kinds`, and includes their payloads.
    pub fn add_full_blocks(&mut self, kinds: impl IntoIterator<Item = Kind>) {
        for kind in kinds {
            self.add_block(self.view.head, self.view.head.slot + 1, kind);
            self.view.head.payload_status = PayloadStatus::Full;
        }
    }

    /// Finalizes the head chain's checkpoint of `epoch`, and justifies the next one.
    pub fn finalize_epoch(&mut self, epoch: u64) {
        let find_root =
            |epoch| self.find_ancestor(self.view.head.root, epoch * SLOTS_PER_EPOCH).summary.root;
        (self.view.finalized, self.view.justified_root) =
            (Checkpoint { epoch, root: find_root(epoch) }, find_root(epoch + 1));
    }

    /// Answers as a node does whose head is the block `head_root`.
    pub fn answer_request(
        &self,
        request: &NodeRequest,
        head_root: Root,
    ) -> Result<Response, String> {
        let find_block = |slot| {
            let block = self.find_ancestor(head_root, slot);
            (block.summary.slot == slot).then_some(block).ok_or("503")
        };
        Ok(match *request {
            NodeRequest::Block(BlockId::Root(root)) => Response::Block(self.blocks[&root].summary),
            NodeRequest::Block(BlockId::Slot(slot)) => Response::Block(find_block(slot)?.summary),
            NodeRequest::Block(id) => panic!("unexpected request for the block {id}"),
            NodeRequest::Payload(slot) => {
                Response::Payload(self.rules.decode_payload(&find_block(slot)?.payload))
            }
            NodeRequest::BidParents(_) => {
                let full_head = Head { payload_status: PayloadStatus::Full, ..self.view.head };
                let branch = if self.extends_payload { full_head } else { self.view.head };
                Response::BidParents(vec![self.get_bid_parent(branch)])
            }
            NodeRequest::Ancestors { first_slot, count, finalized_root } => {
                assert!(
                    count > 0 && first_slot + count <= self.blocks[&finalized_root].summary.slot
                );
                let blocks = (first_slot..first_slot + count)
                    .map(|it| self.find_ancestor(finalized_root, it));
                Response::Ancestors(blocks.map(|it| (it.summary.slot, it.summary.root)).collect())
            }
        })
    }
}
