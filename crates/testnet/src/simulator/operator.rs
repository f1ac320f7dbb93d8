//! The operator, who runs `keys accept-copy` only where the rules require it, and only if that is safe. The consent
//! thus excuses nothing.

use anyhow::{Result, ensure};
use cassowary_protocol::duties::NotSigningReason;
use cassowary_types::Slot;
use cassowary_types::constants::SLOTS_PER_EPOCH;

use super::host::{Host, World};
use super::scenario::Role;

/// By this many slots after the last fault, every host has its answer and the best chain.
pub const OPERATOR_DELAY_SLOTS: Slot = SLOTS_PER_EPOCH;

/// The network needs the consent for a host whose lost votes or reports no chain covers, so the run cannot recover.
#[derive(Debug)]
pub struct UnsafeConsent;

impl std::fmt::Display for UnsafeConsent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the fence holds a host that has lost more than any chain covers")
    }
}

/// Accepts the hosts with suspect keys behind their fence, if the others are too few to finalize or form a quorum.
pub fn accept_fenced_hosts(hosts: &mut [Host], world: &mut World) -> Result<()> {
    let World { scenario, checker, network, .. } = world;
    let state = &checker.ledger.get_block(checker.finality.get_highest().root)?.state;
    let (mut fenced_hosts, mut quorum_stake) = (Vec::new(), 0);
    for host in hosts {
        let node = host.get_node_process().and_then(|process| process.node.as_ref());
        let reason = node.and_then(|node| node.get_signing_status().reason);
        if matches!(reason, Some(NotSigningReason::Fence { .. }))
            && checker.signatures.activities[host.index].has_suspect_keys
        {
            fenced_hosts.push(&*host);
        } else if matches!(scenario.roles[host.index], Role::Validator(_))
            && !scenario.lost_hosts.contains(host.index)
        {
            let indices = host.get_validators(scenario).iter().map(|index| *index as usize);
            let indices = indices.filter(|index| *index < state.get_validator_count());
            quorum_stake += indices.map(|index| state.get_vote_weight(index)).sum::<u64>();
        }
    }
    if 3 * quorum_stake >= 2 * state.compute_total_vote_weight() {
        return Ok(());
    }
    for host in fenced_hosts {
        ensure!(checker.holds_own_history(host.index), UnsafeConsent);
        host.write_consent()?;
        network.counters.increment("accepted_copies");
    }
    Ok(())
}
