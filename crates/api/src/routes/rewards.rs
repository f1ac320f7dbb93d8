//! The Beacon API's rewards, and the figures of the node's own validators.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use cassowary_state::{BeaconState, BlockRewards, EpochRewards, VoteReward, apply_block};
use cassowary_types::constants::{SLOTS_PER_EPOCH, SYNC_COMMITTEE_SIZE};
use cassowary_types::{Epoch, TreeHash, ValidatorIndex};
use serde_json::{Value, json};

use super::validators::{ValidatorId, parse_ids};
use super::{RequestAccount, SharedServer};
use crate::block_reader::BlockReader;
use crate::encoding::{Annotated, Encoded, encode_data, encode_json};
use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_VALIDATOR_PAGE_COUNT;
use crate::monitor::Monitor;
use crate::parameters::{PathText, QueryString, parse_parameter};
use crate::server::Server;
use crate::upload::read_filter;

/// An entry's `Value` and its JSON.
const ENTRY_WORKING_BYTES: usize = 2 * 1024;
/// The same for a local validator, whose entry has nested objects.
const LOCAL_ENTRY_WORKING_BYTES: usize = 6 * 1024;
const DEFAULT_PAGE_COUNT: u64 = 100;
const OLD_REWARDS_CAUSE: &str =
    "it has the rewards of its recent chain only, unless it runs with --state-archive";

/// Unlike a list of validators, a list of rewards leaves out no unknown one.
fn require_indices(state: &BeaconState, ids: Vec<ValidatorId>) -> ApiResult<BTreeSet<u64>> {
    let require_index = |(position, id): (usize, ValidatorId)| {
        (id.find_index(state).filter(|index| *index < state.get_validator_count() as u64))
            .ok_or_else(|| {
                ApiError::BadRequest(format!("ids[{position}] is not a registered validator"))
            })
    };
    ids.into_iter().enumerate().map(require_index).collect()
}

fn replace_gone_cause(error: ApiError, subject: String) -> ApiError {
    match error {
        ApiError::Gone { .. } => ApiError::Gone { subject, cause: OLD_REWARDS_CAUSE },
        error => error,
    }
}

/// Also returns whether the block is finalized.
async fn find_block_rewards(server: &Arc<Server>, id: &str) -> ApiResult<(BlockRewards, bool)> {
    let id = parse_parameter("block_id", id)?;
    let find_recent = move |server: &Server| {
        let reader = BlockReader::new(server);
        let location = reader.locate_block(id)?;
        // Every node has the header, also outside its share.
        let (header, snapshot) = (reader.read_outline(location)?.0, server.require_snapshot()?);
        let root = header.tree_hash_root();
        let rewards = Monitor::read_rewards(server, &snapshot, |it| it.find_block(root).cloned());
        Ok((header.slot, location, snapshot, rewards))
    };
    let (slot, location, snapshot, rewards) =
        Arc::clone(server).run_long_read_task(find_recent).await?;
    if let Some(rewards) = rewards {
        return Ok((rewards, location.is_finalized));
    }
    let subject = format!("the rewards of the block of slot {slot}");
    let Some(parent_slot) = slot.checked_sub(1) else {
        return Err(ApiError::NotFound("the genesis block has no rewards".into()));
    };
    if !location.is_finalized {
        return Err(ApiError::NotHeld {
            subject,
            cause: "the block is not on the head's recent chain",
        });
    }
    let parent_state =
        server.archived_states.read_state(parent_slot, &snapshot.finalized.state).await;
    let parent_state = parent_state.map_err(|error| replace_gone_cause(error, subject))?;
    let replay = move |server: &Server| {
        let block = BlockReader::new(server).read_block(location)?;
        let mut state = BeaconState::clone(&parent_state);
        apply_block(&mut state, &block, &server.config, false)
            .and_then(|_| {
                BlockRewards::compute(&parent_state, &block.message, &state, &server.config)
            })
            .map_err(|error| ApiError::Internal(error.to_string()))
    };
    Ok((Arc::clone(server).run_long_read_task(replay).await?, true))
}

pub async fn get_block_rewards(
    State(server): SharedServer,
    PathText(id): PathText,
) -> ApiResult<Encoded> {
    let (rewards, is_finalized) = find_block_rewards(&server, &id).await?;
    let data = json!({
        "proposer_index": rewards.proposer_index.to_string(),
        "total": rewards.get_total().to_string(),
        "attestations": rewards.attestations.to_string(),
        "sync_aggregate": rewards.sync_aggregate.to_string(),
        "proposer_slashings": rewards.proposer_slashings.to_string(),
        "attester_slashings": rewards.attester_slashings.to_string(),
    });
    Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
}

pub async fn get_sync_rewards(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    PathText(id): PathText,
    request: Request,
) -> ApiResult<Encoded> {
    let ids =
        read_filter(request, &account, |ids: Vec<String>| parse_ids::<ValidatorId>(&ids)).await?;
    let _charge = account.charge_input(size_of_val(&ids[..])).await?;
    let (rewards, is_finalized) = find_block_rewards(&server, &id).await?;
    let encode = move |server: &Server| {
        let indices = require_indices(&server.require_snapshot()?.head_state, ids)?;
        let members = rewards.sum_sync_rewards().into_iter();
        let entries = (members.filter(|(index, _)| indices.is_empty() || indices.contains(&(*index).into())))
            .map(|(index, reward)| json!({ "validator_index": index.to_string(), "reward": reward.to_string() }));
        Ok(encode_json(&Annotated::new(Value::from_iter(entries)).with_finality(is_finalized)))
    };
    server.run_large_read_task(&account, SYNC_COMMITTEE_SIZE * ENTRY_WORKING_BYTES, encode).await
}

/// Also returns whether the payment is finalized. It happens at the end of the epoch after `epoch`.
async fn find_epoch_rewards(
    server: &Arc<Server>,
    epoch: Epoch,
) -> ApiResult<(Arc<EpochRewards>, bool)> {
    let (snapshot, subject) = (server.require_snapshot()?, format!("the rewards of epoch {epoch}"));
    let end_slot = epoch.saturating_add(2).saturating_mul(SLOTS_PER_EPOCH);
    if snapshot.head.slot < end_slot {
        return Err(ApiError::NotHeld {
            subject,
            cause: "they are paid at the end of the next epoch",
        });
    }
    let (is_finalized, finalized_state) =
        (end_slot <= snapshot.get_first_unfinalized_slot(), Arc::clone(&snapshot.finalized.state));
    let find_recent = move |server: &Server| {
        Ok(Monitor::read_rewards(server, &snapshot, |it| it.find_epoch(epoch).cloned()))
    };
    if let Some(rewards) = Arc::clone(server).run_long_read_task(find_recent).await? {
        return Ok((rewards, is_finalized));
    }
    if !is_finalized {
        return Err(ApiError::NotHeld {
            subject,
            cause: "finality is too far behind for a replay",
        });
    }
    let state = server.archived_states.read_state(end_slot - 1, &finalized_state).await;
    let state = state.map_err(|error| replace_gone_cause(error, subject))?;
    let compute = move |server: &Server| Ok(EpochRewards::compute(&state, &server.config)?);
    let rewards = Arc::clone(server).run_long_read_task(compute).await?;
    Ok((Arc::new(rewards.expect("the state is after epoch 0")), true))
}

fn describe_vote_reward(reward: VoteReward, (name, value): (&str, u64)) -> Value {
    json!({
        name: value.to_string(),
        "head": reward.head.to_string(),
        "target": reward.target.to_string(),
        "source": reward.source.to_string(),
        // Only phase 0 has it, but Lodestar requires it.
        "inclusion_delay": "0",
        "inactivity": reward.inactivity.to_string(),
    })
}

pub async fn get_vote_rewards(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    PathText(epoch): PathText,
    request: Request,
) -> ApiResult<Encoded> {
    let epoch = parse_parameter("epoch", &epoch)?;
    let ids =
        read_filter(request, &account, |ids: Vec<String>| parse_ids::<ValidatorId>(&ids)).await?;
    let _charge = account.charge_input(size_of_val(&ids[..])).await?;
    let state = Arc::clone(&server.require_snapshot()?.head_state);
    let all_count = if ids.is_empty() { state.get_validator_count() as u64 } else { 0 };
    if all_count > MAX_VALIDATOR_PAGE_COUNT {
        let message =
            format!("there are {all_count} validators: list at most {MAX_VALIDATOR_PAGE_COUNT}");
        return Err(ApiError::BadRequest(message));
    }
    let (rewards, is_finalized) = find_epoch_rewards(&server, epoch).await?;
    let working_bytes = 2 * (ids.len() + all_count as usize) * ENTRY_WORKING_BYTES;
    let encode = move |_: &Server| {
        let indices = require_indices(&state, ids)?.into_iter().chain(0..all_count);
        let entries =
            Vec::from_iter(indices.map(|index| (index, rewards.get_reward(index as usize))));
        let balances = BTreeSet::from_iter(entries.iter().map(|(_, it)| it.effective_balance));
        let ideal_rewards = (balances.into_iter().filter(|balance| *balance > 0)).map(|it| {
            describe_vote_reward(rewards.get_ideal_reward(it), ("effective_balance", it))
        });
        let total_rewards = entries
            .iter()
            .map(|(index, it)| describe_vote_reward(*it, ("validator_index", *index)));
        let mut data = json!({});
        (data["ideal_rewards"], data["total_rewards"]) =
            (ideal_rewards.collect(), total_rewards.collect());
        Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
    };
    server.run_large_read_task(&account, working_bytes, encode).await
}

/// Lists the node's validators, those with problems first, and then its keys without an index.
pub async fn get_local_validators(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    query: QueryString,
) -> ApiResult<Encoded> {
    let offset = query.parse_optional::<usize>("offset")?.unwrap_or(0);
    let count = query.parse_optional("count")?.unwrap_or(DEFAULT_PAGE_COUNT);
    if !(1..=MAX_VALIDATOR_PAGE_COUNT).contains(&count) {
        let message =
            format!("count is {count}, expected a value from 1 to {MAX_VALIDATOR_PAGE_COUNT}");
        return Err(ApiError::BadRequest(message));
    }
    let state = Arc::clone(&server.require_snapshot()?.head_state);
    let encode = move |server: &Server| {
        let local = server.monitor.validators.load_full();
        let (ranking, key_list) = (&local.ranking, &local.key_list);
        let page = Vec::from_iter(ranking.iter().skip(offset).take(count as usize));
        let rows = state.iter_validators_at(page.iter().map(|(index, _)| u64::from(*index)));
        let rows: HashMap<_, _> = rows.map(|(index, row)| (index as ValidatorIndex, row)).collect();
        let entries = page.iter().filter_map(|(index, counts)| {
            let validator = rows.get(index)?;
            Some(json!({
                "pubkey": validator.key,
                "index": index.to_string(),
                "status": validator.status.as_str(),
                "balance": validator.balance.to_string(),
                "duplicate": key_list.duplicate_indices.binary_search(index).is_ok(),
                "duties": counts,
            }))
        });
        let pending_keys = key_list.pending_keys.iter().skip(offset.saturating_sub(ranking.len()));
        let pending_entries = (pending_keys.take(count as usize - page.len()))
            .map(|key| json!({ "pubkey": key, "status": "unknown" }));
        let mut data = json!({
            "count": (ranking.len() + key_list.pending_keys.len()).to_string(),
            "balance": local.total_balance.to_string(),
            "duties": local.totals,
        });
        data["validators"] = entries.chain(pending_entries).collect();
        Ok(encode_data(data))
    };
    server.run_large_read_task(&account, count as usize * LOCAL_ENTRY_WORKING_BYTES, encode).await
}
