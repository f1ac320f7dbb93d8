//! Version 1 of the rules that derive an execution chain. `docs/applications.md` specifies them, and
//! `tests/rules-1.json` fixes them: any change of a result here needs a new `RULES_VERSION`.

use std::sync::Arc;

use alloy_consensus::proofs::ordered_trie_root_encoded;
use alloy_consensus::{EMPTY_OMMER_ROOT_HASH, EMPTY_ROOT_HASH, Header};
use alloy_eips::eip7685::Requests;
use alloy_primitives::{Address, B64, Bytes, U256};
use alloy_rpc_types_engine::{ExecutionPayloadV1, ExecutionPayloadV3, PayloadAttributes};
use cassowary_types::hash::hash_parts;
use cassowary_types::{Decode, Encode, ExecutionPayload, NetworkConfig, Root, Signature, Slot};
use serde::{Deserialize, Serialize};

pub const RULES_VERSION: u32 = 1;
const MAGIC: &[u8; 8] = b"CSWEXEC1";

// A client answers a request beyond these limits with an error, which would stall it for good.
/// The JSON of such a block fits the smallest known limit of a request body, EthereumJS's 11 MiB.
const MAX_ENCODED_BYTES: usize = 5 << 20;
const MAX_TRANSACTION_COUNT: usize = 1 << 16;
const MAX_EXTRA_DATA_BYTES: usize = 32;
const MAX_GAS: u64 = i64::MAX as u64;
const MAX_REQUEST_TYPE: u8 = 2;
const BLOB_TRANSACTION_TYPE: u8 = 3;

/// Selects the header's fields and the versions of the Engine API's methods.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Fork {
    Cancun,
    Prague,
    /// Has Prague's header.
    Osaka,
}

/// Identifies an execution chain and its rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExecutionConfig {
    pub rules_version: u32,
    pub chain_id: u64,
    pub fork: Fork,
    pub genesis_hash: Root,
    pub genesis_timestamp: u64,
}

/// The newest execution block of a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ExecutionHead {
    pub hash: Root,
    pub number: u64,
    /// The slot whose payload contains the block, or 0 for the genesis block.
    pub slot: Slot,
}

/// Everything before a payload that its checks depend on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadContext {
    pub slot: Slot,
    pub parent_block_root: Root,
    /// The RANDAO mix of the block `parent_block_root`.
    pub randao_mix: Root,
    pub parent: ExecutionHead,
}

/// The content of a payload: the arguments of `engine_newPayload`.
#[derive(Clone, Debug, PartialEq, Eq, ssz_derive::Encode, ssz_derive::Decode)]
pub struct ExecutionBlock {
    pub payload: ExecutionPayloadV3,
    pub parent_beacon_block_root: Root,
    /// EIP-7685 requests. The block hash commits to them, and Cassowary ignores them.
    pub requests: Vec<Bytes>,
}

#[derive(Clone, Debug)]
pub struct DecodedPayload {
    /// A bid commits to it.
    pub hash: Root,
    /// A proposer without a bid includes an empty payload.
    pub is_empty: bool,
    pub block: Result<Arc<ExecutionBlock>, SkipReason>,
}

/// The first check that a payload fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SkipReason {
    #[error("the slot's timestamp does not exceed the execution parent's")]
    EarlySlot,
    #[error("the payload is no execution block")]
    Encoding,
    #[error("{0} exceeds its limit")]
    Limit(&'static str),
    #[error("{0} is not the derived value")]
    Mismatch(&'static str),
    #[error("the block has withdrawals")]
    Withdrawals,
    #[error("the block has blobs")]
    Blobs,
    #[error("the block has an empty transaction")]
    EmptyTransaction,
    #[error("the block's requests are malformed")]
    Requests,
}

fn require(condition: bool, reason: SkipReason) -> Result<(), SkipReason> {
    condition.then_some(()).ok_or(reason)
}

impl ExecutionBlock {
    pub fn get_fields(&self) -> &ExecutionPayloadV1 {
        &self.payload.payload_inner.payload_inner
    }

    pub fn encode(&self) -> Vec<u8> {
        [&MAGIC[..], &self.as_ssz_bytes()].concat()
    }

    /// Accepts only the result of `encode`, whatever else the SSZ library tolerates.
    fn decode(content: &[u8]) -> Result<Self, SkipReason> {
        let body = content.strip_prefix(MAGIC).ok_or(SkipReason::Encoding)?;
        require(content.len() <= MAX_ENCODED_BYTES, SkipReason::Limit("the payload's size"))?;
        let block = Self::from_ssz_bytes(body).ok().filter(|block| block.as_ssz_bytes() == body);
        block.ok_or(SkipReason::Encoding)
    }

    /// Returns the hash of the block, if it has no withdrawals and its base fee fits 64 bits.
    pub fn compute_hash(&self, fork: Fork) -> Root {
        let fields = self.get_fields();
        let header = Header {
            parent_hash: fields.parent_hash,
            ommers_hash: EMPTY_OMMER_ROOT_HASH,
            beneficiary: fields.fee_recipient,
            state_root: fields.state_root,
            transactions_root: ordered_trie_root_encoded(&fields.transactions),
            receipts_root: fields.receipts_root,
            logs_bloom: fields.logs_bloom,
            difficulty: U256::ZERO,
            number: fields.block_number,
            gas_limit: fields.gas_limit,
            gas_used: fields.gas_used,
            timestamp: fields.timestamp,
            extra_data: fields.extra_data.clone(),
            mix_hash: fields.prev_randao,
            nonce: B64::ZERO,
            base_fee_per_gas: Some(fields.base_fee_per_gas.saturating_to()),
            withdrawals_root: Some(EMPTY_ROOT_HASH),
            blob_gas_used: Some(self.payload.blob_gas_used),
            excess_blob_gas: Some(self.payload.excess_blob_gas),
            parent_beacon_block_root: Some(self.parent_beacon_block_root),
            requests_hash: (fork != Fork::Cancun)
                .then(|| Requests::new(self.requests.clone()).requests_hash()),
            ..Header::default()
        };
        header.hash_slow()
    }

    fn check_form(&self, fork: Fork) -> Result<(), SkipReason> {
        let (fields, requests) = (self.get_fields(), &self.requests);
        for (name, is_within_limit) in [
            ("the transaction count", fields.transactions.len() <= MAX_TRANSACTION_COUNT),
            ("extra_data", fields.extra_data.len() <= MAX_EXTRA_DATA_BYTES),
            ("gas_limit", fields.gas_limit <= MAX_GAS),
            ("gas_used", fields.gas_used <= fields.gas_limit),
            ("base_fee_per_gas", fields.base_fee_per_gas <= U256::from(u64::MAX)),
        ] {
            require(is_within_limit, SkipReason::Limit(name))?;
        }
        require(self.payload.withdrawals().is_empty(), SkipReason::Withdrawals)?;
        require(self.payload.blob_gas_used == 0, SkipReason::Blobs)?;
        for transaction in &fields.transactions {
            let first_byte = *transaction.first().ok_or(SkipReason::EmptyTransaction)?;
            require(first_byte != BLOB_TRANSACTION_TYPE, SkipReason::Blobs)?;
        }
        let is_well_formed = (fork != Fork::Cancun || requests.is_empty())
            && requests.iter().all(|it| matches!(it[..], [0..=MAX_REQUEST_TYPE, _, ..]))
            && requests.is_sorted_by(|left, right| left.first() < right.first());
        require(is_well_formed, SkipReason::Requests)?;
        // A client answers by the hash alone for a block that it has, and only some followers have it.
        require(self.compute_hash(fork) == fields.block_hash, SkipReason::Mismatch("block_hash"))
    }
}

#[derive(Clone, Debug)]
pub struct DerivationRules {
    pub network: NetworkConfig,
    pub execution: ExecutionConfig,
}

impl DerivationRules {
    pub fn get_genesis_head(&self) -> ExecutionHead {
        ExecutionHead { hash: self.execution.genesis_hash, number: 0, slot: 0 }
    }

    /// Returns the RANDAO mix of each block before the start slot. It commits to both chains, so a
    /// follower with another configuration executes no block of this one.
    pub fn compute_initial_mix(&self) -> Root {
        let Self { network, execution } = self;
        let integers = [network.genesis_time, network.slot_duration_ms, execution.chain_id];
        hash_parts(&[
            MAGIC,
            network.genesis_block_root.as_slice(),
            execution.genesis_hash.as_slice(),
            integers.map(u64::to_le_bytes).as_flattened(),
        ])
    }

    pub fn get_timestamp(&self, slot: Slot) -> u64 {
        self.network.get_slot_start(slot).as_secs()
    }

    /// Returns the first slot whose timestamp is at least `timestamp`.
    pub fn find_first_slot(&self, timestamp: u64) -> Slot {
        let seconds = timestamp.saturating_sub(self.network.genesis_time);
        seconds.saturating_mul(1000).div_ceil(self.network.slot_duration_ms)
    }

    /// Returns the first slot after slot 0 whose timestamp exceeds that of the execution genesis.
    pub fn get_start_slot(&self) -> Slot {
        self.find_first_slot(self.execution.genesis_timestamp.saturating_add(1)).max(1)
    }

    /// Returns the RANDAO mix of the block of `slot`.
    pub fn compute_mix(&self, parent_mix: Root, slot: Slot, randao_reveal: &Signature) -> Root {
        match slot < self.get_start_slot() {
            true => parent_mix,
            false => hash_parts(&[parent_mix.as_slice(), randao_reveal.0.as_slice()]),
        }
    }

    /// Returns false if every payload of `slot` is skipped after `parent`.
    pub fn may_extend(&self, parent: ExecutionHead, slot: Slot) -> bool {
        slot >= self.get_start_slot()
            && (parent.number == 0 || self.get_timestamp(slot) > self.get_timestamp(parent.slot))
    }

    /// Returns the execution block in a payload's `content`, if it passes the checks that need no context.
    pub fn decode_block(&self, content: &[u8]) -> Result<ExecutionBlock, SkipReason> {
        let block = ExecutionBlock::decode(content)?;
        block.check_form(self.execution.fork).map(|()| block)
    }

    /// Does all the work that is linear in the payload's size.
    pub fn decode_payload(&self, payload: &ExecutionPayload) -> DecodedPayload {
        DecodedPayload {
            hash: payload.compute_hash(),
            is_empty: payload.transactions.is_empty(),
            block: self.decode_block(&payload.transactions).map(Arc::new),
        }
    }

    /// Returns the block that the client has to judge, or why the payload is skipped.
    pub fn check_payload(
        &self,
        context: &PayloadContext,
        content: &[u8],
    ) -> Result<ExecutionBlock, SkipReason> {
        let block = self.decode_block(content)?;
        self.check_context(context, &block).map(|()| block)
    }

    /// Runs the checks that `decode_block` leaves out.
    pub fn check_context(
        &self,
        context: &PayloadContext,
        block: &ExecutionBlock,
    ) -> Result<(), SkipReason> {
        require(self.may_extend(context.parent, context.slot), SkipReason::EarlySlot)?;
        let (fields, beacon_root) = (block.get_fields(), block.parent_beacon_block_root);
        for (name, is_derived) in [
            ("parent_hash", fields.parent_hash == context.parent.hash),
            ("block_number", fields.block_number == context.parent.number + 1),
            ("timestamp", fields.timestamp == self.get_timestamp(context.slot)),
            ("prev_randao", fields.prev_randao == context.randao_mix),
            ("parent_beacon_block_root", beacon_root == context.parent_block_root),
        ] {
            require(is_derived, SkipReason::Mismatch(name))?;
        }
        Ok(())
    }

    pub fn create_attributes(
        &self,
        context: &PayloadContext,
        fee_recipient: Address,
    ) -> PayloadAttributes {
        PayloadAttributes {
            timestamp: self.get_timestamp(context.slot),
            prev_randao: context.randao_mix,
            suggested_fee_recipient: fee_recipient,
            withdrawals: Some(Vec::new()),
            parent_beacon_block_root: Some(context.parent_block_root),
            ..PayloadAttributes::default()
        }
    }
}
