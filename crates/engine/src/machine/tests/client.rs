//! A model of an execution client. Like the real ones, it accepts withdrawals, any later timestamp, any
//! known parent and any head. It prunes the states before the parent of its finalized block.

use std::collections::{HashMap, HashSet};

use alloy_rpc_types_engine::{
    ForkchoiceState, ForkchoiceUpdated, PayloadAttributes, PayloadId, PayloadStatus,
    PayloadStatusEnum,
};
use cassowary_types::Root;

use super::chain::{FAILING_TRANSACTION, create_block};
use crate::machine::{BlockOrigin, ClientBlock, ClientRequest, ClientStatus, Response};
use crate::rules::{ExecutionBlock, ExecutionConfig};

#[derive(Clone)]
pub struct ModelClient {
    pub config: ExecutionConfig,
    /// The number and the parent of each executed block.
    blocks: HashMap<Root, (u64, Root)>,
    origins: HashMap<Root, BlockOrigin>,
    /// The canonical hashes by number.
    pub chain: Vec<Root>,
    pub safe: Root,
    pub finalized: Option<ClientBlock>,
    built_blocks: Vec<ExecutionBlock>,
    /// Valid blocks that it answers with `INVALID`, as with a full disk.
    pub rejected_hashes: HashSet<Root>,
    /// As EthereumJS after a kill in a reorganization: an update drops its head from the canonical chain,
    /// unless that block has just been sent.
    drops_named_head: bool,
    last_sent_hash: Root,
    /// As EthereumJS after a power loss: it accepts these canonical blocks unexecuted, and fails to make them its head.
    stateless_hashes: HashSet<Root>,
    pub max_reorg_depth: usize,
    /// As ethrex: it answers `VALID` to an update that would move its head back to its finalized block.
    pub ignores_finalized_head: bool,
}

impl ModelClient {
    pub fn new(config: ExecutionConfig) -> Self {
        Self {
            config,
            blocks: [(config.genesis_hash, (0, Root::ZERO))].into(),
            origins: HashMap::new(),
            chain: vec![config.genesis_hash],
            safe: config.genesis_hash,
            finalized: None,
            built_blocks: Vec::new(),
            rejected_hashes: HashSet::new(),
            drops_named_head: false,
            last_sent_hash: Root::ZERO,
            stateless_hashes: HashSet::new(),
            max_reorg_depth: usize::MAX,
            ignores_finalized_head: false,
        }
    }

    pub fn get_head(&self) -> ClientBlock {
        ClientBlock { hash: *self.chain.last().unwrap(), number: self.chain.len() as u64 - 1 }
    }

    /// Keeps only the canonical blocks up to `number`.
    pub fn restart_at(&mut self, number: u64) {
        self.chain.truncate(number as usize + 1);
        self.blocks.retain(|hash, (number, _)| self.chain.get(*number as usize) == Some(hash));
        self.finalized = self.finalized.filter(|finalized| finalized.number <= number);
        self.built_blocks.clear();
    }

    /// As after a kill between its writes of the canonical chain and of the state.
    pub fn lose_state_after(&mut self, number: u64) {
        self.blocks.retain(|_, (block_number, _)| *block_number <= number);
    }

    /// Returns the number of the last canonical block before the first lost state.
    pub fn find_last_state(&self) -> u64 {
        let has_state =
            |it: &&Root| self.blocks.contains_key(*it) && !self.stateless_hashes.contains(*it);
        self.chain.iter().take_while(has_state).count() as u64 - 1
    }

    /// Returns whether an injected fault can make it reject `block`.
    pub fn has_fault_for(&self, block: &ExecutionBlock) -> bool {
        let fields = block.get_fields();
        self.rejected_hashes.contains(&fields.block_hash)
            || self.stateless_hashes.contains(&fields.parent_hash)
    }

    pub fn drop_named_heads(&mut self) {
        (self.drops_named_head, self.last_sent_hash) = (true, Root::ZERO);
    }

    pub fn hide_state_after(&mut self, number: u64) {
        self.stateless_hashes.extend(self.chain.iter().skip(number as usize + 1));
    }

    fn execute_block(&mut self, block: &ExecutionBlock) -> PayloadStatus {
        let fields = block.get_fields();
        self.last_sent_hash = fields.block_hash;
        if self.blocks.contains_key(&fields.block_hash)
            && (self.chain.contains(&fields.block_hash)
                || !self.stateless_hashes.contains(&fields.block_hash))
        {
            return PayloadStatus::from_status(PayloadStatusEnum::Valid);
        }
        let is_pruned = self.finalized.is_some_and(|it| fields.block_number < it.number);
        if is_pruned || !self.blocks.contains_key(&fields.parent_hash) {
            return PayloadStatus::from_status(PayloadStatusEnum::Syncing);
        }
        // EthereumJS answers BLOCKHASH from its canonical chain, also for a block beside it.
        if fields.transactions.contains(&FAILING_TRANSACTION)
            || !self.chain.contains(&fields.parent_hash)
            || self.stateless_hashes.contains(&fields.parent_hash)
            || self.rejected_hashes.contains(&fields.block_hash)
        {
            let status = PayloadStatusEnum::Invalid { validation_error: "failed".into() };
            return PayloadStatus::new(status, Some(fields.parent_hash));
        }
        self.stateless_hashes.remove(&fields.block_hash);
        self.blocks.insert(fields.block_hash, (fields.block_number, fields.parent_hash));
        let (timestamp, parent_block_root) = (fields.timestamp, block.parent_beacon_block_root);
        self.origins.insert(fields.block_hash, BlockOrigin { timestamp, parent_block_root });
        PayloadStatus::from_status(PayloadStatusEnum::Valid)
    }

    /// Returns the answer to an update to the block `hash`, if a fault prevents it.
    fn refuse_head(&mut self, hash: Root) -> Option<Response> {
        let index = self.chain.iter().position(|it| *it == hash);
        let create_refusal = |code| Some(Response::Refusal { code, message: String::new() });
        if self.stateless_hashes.contains(&hash) {
            return create_refusal(-32602);
        }
        if index.is_some_and(|index| self.chain.len() - 1 - index > self.max_reorg_depth) {
            return create_refusal(-38006);
        }
        let is_finalized = |index| self.finalized.is_some_and(|it| index as u64 <= it.number);
        if self.ignores_finalized_head
            && index.is_some_and(is_finalized)
            && hash != self.get_head().hash
        {
            return Some(Response::Forkchoice(ForkchoiceUpdated::from_status(
                PayloadStatusEnum::Valid,
            )));
        }
        self.drops_named_head &= hash != self.last_sent_hash;
        self.chain.truncate(index.filter(|index| self.drops_named_head && *index > 0)?);
        Some(Response::Forkchoice(ForkchoiceUpdated::from_status(PayloadStatusEnum::Syncing)))
    }

    fn update_forkchoice(
        &mut self,
        state: ForkchoiceState,
        attributes: Option<&PayloadAttributes>,
    ) -> ForkchoiceUpdated {
        if !self.blocks.contains_key(&state.head_block_hash) {
            return ForkchoiceUpdated::from_status(PayloadStatusEnum::Syncing);
        }
        let get_parent = |hash: &Root| Some(self.blocks[hash].1).filter(|it| !it.is_zero());
        self.chain = std::iter::successors(Some(state.head_block_hash), get_parent).collect();
        self.chain.reverse();
        self.drops_named_head = false;
        let [safe_number, number] =
            [state.safe_block_hash, state.finalized_block_hash].map(|hash| {
                let index = self.chain.iter().position(|it| *it == hash || hash.is_zero());
                index.expect("an ancestor of the head")
            });
        assert!(number <= safe_number, "the safe block precedes the finalized one");
        self.safe = state.safe_block_hash;
        if !state.finalized_block_hash.is_zero() {
            self.finalized =
                Some(ClientBlock { hash: state.finalized_block_hash, number: number as u64 });
        }
        let updated = ForkchoiceUpdated::from_status(PayloadStatusEnum::Valid);
        let (Some(attributes), head) = (attributes, self.get_head()) else { return updated };
        assert_eq!(attributes.withdrawals, Some(Vec::new()));
        let PayloadAttributes { timestamp, prev_randao, parent_beacon_block_root, .. } =
            *attributes;
        let parent = (head.hash, head.number);
        self.built_blocks.push(create_block(
            parent,
            timestamp,
            prev_randao,
            parent_beacon_block_root.unwrap(),
        ));
        updated.with_payload_id(PayloadId::new((self.built_blocks.len() as u64 - 1).to_le_bytes()))
    }

    pub fn answer_request(&mut self, request: &ClientRequest) -> Result<Response, String> {
        Ok(match request {
            ClientRequest::GetStatus => {
                let get_origin = |hash| self.origins.get(&hash).copied().unwrap_or_default();
                let finalized = self.finalized.map(|block| (block, get_origin(block.hash)));
                Response::Status(ClientStatus {
                    config: self.config,
                    head_number: self.get_head().number,
                    finalized,
                })
            }
            ClientRequest::GetBlockHash(number) => {
                Response::BlockHash(self.chain.get(*number as usize).copied())
            }
            ClientRequest::NewPayload(block) => Response::Verdict(self.execute_block(block)),
            ClientRequest::UpdateForkchoice(state, attributes) => {
                self.refuse_head(state.head_block_hash).unwrap_or_else(|| {
                    Response::Forkchoice(self.update_forkchoice(*state, attributes.as_deref()))
                })
            }
            ClientRequest::GetPayload { id, .. } => {
                let block = self.built_blocks.get(u64::from_le_bytes(id.0.0) as usize);
                Response::Built(block.ok_or("unknown payload")?.clone().into())
            }
        })
    }
}
