//! The operator, who runs `keys accept-copy` only where the rules require it: the network does not finalize,
//! and the stake that counts in no quorum exceeds a third.

use anyhow::Result;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Slot, get_start_slot};

use super::host::{Host, World};
use super::scenario::Role;

/// Connected hosts that need no operator have finalized by this many slots after the last fault, unless their
/// keys are observed first.
pub const OPERATOR_DELAY_SLOTS: Slot = 5 * SLOTS_PER_EPOCH;

/// Accepts the directories of the hosts with suspect keys if the network needs that, and returns whether it did.
pub fn accept_suspect_hosts(
    hosts: &[Host],
    world: &mut World,
    recovery_slot: Slot,
) -> Result<bool> {
    let World { scenario, checker, network, .. } = world;
    let finalized = checker.finality.get_highest();
    let state = &checker.ledger.get_block(finalized.root)?.state;
    let is_suspect = |host: &&Host| checker.signatures.activities[host.index].has_suspect_keys;
    let (suspect_hosts, other_hosts): (Vec<_>, Vec<_>) = hosts.iter().partition(is_suspect);
    let quorum_stake: u64 = (other_hosts.iter())
        .filter(|host| !scenario.lost_hosts.contains(host.index))
        .filter(|host| matches!(scenario.roles[host.index], Role::Validator(_)))
        .flat_map(|host| host.get_validators(scenario))
        .map(|index| state.get_vote_weight(*index as usize))
        .sum();
    if get_start_slot(finalized.epoch) >= recovery_slot
        || 3 * quorum_stake >= 2 * state.compute_total_vote_weight()
    {
        return Ok(false);
    }
    for host in &suspect_hosts {
        host.write_consent()?;
        checker.record_consent(host.index, network.now);
    }
    network.counters.add("accepted_copies", suspect_hosts.len() as u64);
    Ok(!suspect_hosts.is_empty())
}
