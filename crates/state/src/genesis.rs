//! The genesis state, block and network configuration.

use std::sync::Arc;

use cassowary_types::constants::{MAX_VALIDATOR_COUNT, SELF_BUILD_INDEX};
use cassowary_types::*;

use crate::column::ChunkTree;
use crate::fields::{Columns, FixedFields, GWEI_PER_INCREMENT, MAX_EFFECTIVE_INCREMENTS};
use crate::hashed::Hashed;
use crate::layout::get_column_layouts;
use crate::{Anchor, BeaconState, GenesisError, MAX_BUILDER_COUNT, Registry};

/// The `payload_hash` of the genesis bid. No payload has it, and it differs from the zero
/// `parent_payload_hash`, so every child of genesis extends the empty branch.
const GENESIS_PAYLOAD_HASH: Root = Root::repeat_byte(0xff);

#[derive(Clone, Debug)]
pub struct GenesisParameters {
    pub signature_scheme: SignatureScheme,
    pub genesis_time: u64,
    pub slot_duration_ms: u64,
    /// The initial RANDAO mix.
    pub entropy: Root,
    pub validator_keys: Vec<PublicKey>,
    /// One per validator key.
    pub balances: Vec<Gwei>,
    pub builder_keys: Vec<PublicKey>,
    /// `None` for chain version 1.
    pub ledger: Option<GenesisLedger>,
}

/// What a genesis of chain version 2 or later adds.
#[derive(Clone, Debug)]
pub struct GenesisLedger {
    pub version: u64,
    pub parameters: Parameters,
    /// The total that is divided equally among the builders' balances.
    pub builder_funds: Gwei,
    pub allocations: Vec<Allocation>,
    /// Each account owns this many of the validators and builders that follow those of the previous one. A key
    /// beyond them names its own owner later.
    pub owners: Vec<(PublicKey, crate::KeyCounts)>,
}

impl Default for GenesisLedger {
    fn default() -> Self {
        Self {
            version: LATEST_CHAIN_VERSION,
            parameters: Parameters::DEFAULT,
            builder_funds: 0,
            allocations: Vec::new(),
            owners: Vec::new(),
        }
    }
}

impl BeaconState {
    fn create_genesis_ledger(&mut self, genesis: &GenesisLedger) -> Result<(), GenesisError> {
        let amounts = genesis.allocations.iter().map(|it| it.amount).chain([genesis.builder_funds]);
        if amounts.chain(self.columns.balances.iter()).fold(0, Gwei::saturating_add)
            > MAX_ALLOCATED_GWEI
        {
            return Err(GenesisError::Supply);
        }
        let rules = Rules::create_genesis(genesis.parameters);
        self.adopt_rules(Rules { version: genesis.version, ..rules });
        let key_counts = self.registry.get_counts();
        let ledger = self.get_ledger_mut();
        let allocated_amount = ledger.allocate(genesis.builder_funds, &genesis.allocations);
        let (mut validators, mut builders) = (0..key_counts.validators, 0..key_counts.builders);
        for (owner, counts) in &genesis.owners {
            let account_index = ledger.get_or_create_account(owner);
            for (role, indices) in [
                (Role::Validator, validators.by_ref().take(counts.validators)),
                (Role::Builder, builders.by_ref().take(counts.builders)),
            ] {
                indices.for_each(|index| ledger.set_owner(role, index, account_index));
            }
        }
        self.get_counters_mut().genesis_supply += allocated_amount;
        Ok(())
    }
}

impl GenesisParameters {
    /// Checks the key counts, which a caller does before it generates that many keys.
    pub fn check_counts(validator_count: usize, builder_count: usize) -> Result<(), GenesisError> {
        if !(1..=MAX_VALIDATOR_COUNT).contains(&validator_count) {
            return Err(GenesisError::ValidatorCount(validator_count));
        }
        if builder_count > MAX_BUILDER_COUNT {
            return Err(GenesisError::BuilderCount(builder_count));
        }
        Ok(())
    }
}

/// Returns a new network's configuration and its anchor at slot 0. The genesis block has a zero
/// signature and no payload.
pub fn create_genesis(
    parameters: GenesisParameters,
) -> Result<(NetworkConfig, Anchor), GenesisError> {
    let GenesisParameters { signature_scheme, validator_keys, balances, builder_keys, .. } =
        parameters;
    let key_count = validator_keys.len();
    GenesisParameters::check_counts(key_count, builder_keys.len())?;
    if balances.len() != key_count {
        return Err(GenesisError::BalanceCount { balance_count: balances.len(), key_count });
    }

    let lengths = Columns::get_lengths(key_count, 0);
    let mut columns = Columns::from_trees(std::array::from_fn(|index| {
        ChunkTree::new(get_column_layouts(false)[index], lengths[index])
    }));
    let weights: Vec<u16> = (balances.iter())
        .map(|balance| (balance / GWEI_PER_INCREMENT).min(MAX_EFFECTIVE_INCREMENTS) as u16)
        .collect();
    columns.balances.tree.fill_chunks(0, bytemuck::cast_slice(&balances));
    columns.effective_balances.tree.fill_chunks(0, bytemuck::cast_slice(&weights));

    let mut block = SignedBeaconBlock::default();
    let bid = &mut block.message.body.signed_execution_payload_bid.message;
    bid.payload_hash = GENESIS_PAYLOAD_HASH;
    bid.builder_index = SELF_BUILD_INDEX;
    let fields = FixedFields {
        latest_bid: Hashed::new(*bid),
        latest_block_header: block.message.compute_header(),
        latest_block_has_period_finality: true,
        randao_mix: parameters.entropy,
        ..FixedFields::default()
    };
    let registry = Arc::new(Registry::from_keys(validator_keys, builder_keys)?);
    let mut state = BeaconState::new(fields, columns, Vec::new(), registry);
    (0..2).for_each(|epoch| state.push_epoch_duties(epoch));
    (0..2).for_each(|period| state.push_sync_committee(period, signature_scheme));
    state.select_ptc();
    if let Some(ledger) = &parameters.ledger {
        state.create_genesis_ledger(ledger)?;
    }
    block.message.state_root = state.compute_root();

    let config = NetworkConfig {
        format_version: NETWORK_FORMAT_VERSION,
        signature_scheme,
        genesis_time: parameters.genesis_time,
        slot_duration_ms: parameters.slot_duration_ms,
        genesis_block_root: state.get_latest_block_root(),
        genesis_validators_root: state.registry.get_root(),
        boot_nodes: Vec::new(),
        schedule: Default::default(),
    };
    let checkpoint = config.get_genesis_checkpoint();
    Ok((config, Anchor { checkpoint, block: Arc::new(block), state: Arc::new(state) }))
}
