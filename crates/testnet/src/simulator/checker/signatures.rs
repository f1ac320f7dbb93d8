//! No honest validator signs anything slashable, and no honest PTC seat votes both ways.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, anyhow, bail, ensure};
use cassowary_protocol::Chain;
use cassowary_types::constants::PTC_SIZE;
use cassowary_types::p2p::Topic;
use cassowary_types::*;

use crate::simulator::ledger::Ledger;
use crate::simulator::scenario::{HostIndex, Scenario};

fn decode_message<T: Decode>(body: &[u8]) -> Result<T> {
    T::from_ssz_bytes(body).map_err(|error| anyhow!("published an undecodable message: {error:?}"))
}

pub fn is_slashable(vote: &AttestationData, earlier_votes: &[AttestationData]) -> bool {
    earlier_votes.iter().any(|other| vote.is_slashable_with(other) || other.is_slashable_with(vote))
}

/// A signature that conflicts with one that neither its host nor that host's evidence held any
/// longer. No design prevents it, and no promise holds after it.
#[derive(Debug)]
pub struct UnprotectedSignature;

impl std::fmt::Display for UnprotectedSignature {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the run has left the promises' assumptions")
    }
}

#[derive(Clone, Copy, Default)]
pub struct Activity {
    pub max_source_epoch: Epoch,
    /// Whether a conflict is an `UnprotectedSignature`.
    pub is_unprotected: bool,
    /// Of any message. It is in the future if the host's clock was ahead.
    pub latest_slot: Slot,
    has_signed: bool,
}

pub struct SignatureChecker {
    /// By validator: its honest host.
    owners: Vec<Option<HostIndex>>,
    /// By validator.
    votes: Vec<Vec<AttestationData>>,
    state_roots: BTreeMap<(Slot, u64), Root>,
    /// By block: each seat's vote.
    ptc_votes: HashMap<Root, Box<[Option<bool>; PTC_SIZE]>>,
    /// By host.
    pub activities: Vec<Activity>,
}

impl SignatureChecker {
    pub fn new(scenario: &Scenario, validator_count: usize) -> Self {
        let mut owners = vec![None; validator_count];
        for (host, role) in scenario.roles.iter().enumerate() {
            role.get_validators().iter().for_each(|index| owners[*index as usize] = Some(host));
        }
        Self {
            owners,
            votes: vec![Vec::new(); validator_count],
            state_roots: BTreeMap::new(),
            ptc_votes: HashMap::new(),
            activities: vec![Activity::default(); scenario.roles.len()],
        }
    }

    pub fn is_honest(&self, validator_index: u64) -> bool {
        self.owners[validator_index as usize].is_some()
    }

    pub fn has_voted_since(&self, validator: ValidatorIndex, slot: Slot) -> bool {
        self.votes[validator as usize].last().is_some_and(|vote| vote.slot >= slot)
    }

    pub fn take_has_signed(&mut self, host: HostIndex) -> bool {
        std::mem::take(&mut self.activities[host].has_signed)
    }

    pub fn has_missing_majority(&self, root: Root) -> bool {
        let votes = self.ptc_votes.get(&root).into_iter().flat_map(|votes| votes.iter());
        votes.filter(|vote| **vote == Some(false)).count() > PTC_SIZE / 2
    }

    fn record_signature(&mut self, host: HostIndex, slot: Slot) {
        let activity = &mut self.activities[host];
        (activity.has_signed, activity.latest_slot) = (true, activity.latest_slot.max(slot));
    }

    /// Checks the signatures of `host`'s own validators in a message that it publishes.
    pub fn check_message(
        &mut self,
        host: HostIndex,
        topic: Topic,
        body: &[u8],
        chain: &Chain,
        ledger: &mut Ledger,
    ) -> Result<()> {
        match topic {
            Topic::Block => {
                let block = decode_message::<SignedBeaconBlock>(body)?.message;
                let (slot, proposer) = (block.slot, block.proposer_index);
                if self.owners[proposer as usize] == Some(host) {
                    match self.state_roots.insert((slot, proposer), block.state_root) {
                        Some(root) => ensure!(
                            root == block.state_root,
                            "validator {proposer} signed two blocks for slot {slot}"
                        ),
                        None => self.record_signature(host, slot),
                    }
                }
            }
            Topic::SubnetVote(_) if !cassowary_protocol::votes::is_presence(topic, body) => {
                let vote = decode_message::<Attestation>(body)?;
                let data = vote.data;
                ledger.add_stored_block(data.beacon_block_root, chain.get_store())?;
                let committee = ledger.get_committee(data.beacon_block_root, data.slot)?;
                for index in vote.iter_positions().map(|position| committee[position] as usize) {
                    if self.owners[index] == Some(host) && !self.votes[index].contains(&data) {
                        let mut votes = self.votes[index].iter();
                        if let Some(other) = votes.find(|other| is_slashable(&data, &[**other])) {
                            bail!(
                                "validator {index} signed the slashable {data:?} after {other:?}"
                            );
                        }
                        self.votes[index].push(data);
                        let epoch = &mut self.activities[host].max_source_epoch;
                        *epoch = data.source.epoch.max(*epoch);
                        self.record_signature(host, data.slot);
                    }
                }
            }
            Topic::PtcVote => {
                let vote = decode_message::<PayloadAttestation>(body)?;
                let PayloadAttestationData { beacon_block_root: root, payload_present, slot } =
                    vote.data;
                ledger.add_stored_block(root, chain.get_store())?;
                let members = ledger.get_block(root)?.state.get_ptc();
                let votes =
                    self.ptc_votes.entry(root).or_insert_with(|| Box::new([None; PTC_SIZE]));
                let mut is_new = false;
                for seat in iter_set_bits(vote.aggregation_bits.as_slice())
                    .filter(|seat| self.owners[members[*seat] as usize] == Some(host))
                {
                    let previous = votes[seat].replace(payload_present);
                    ensure!(
                        previous != Some(!payload_present),
                        "PTC seat {seat} voted both ways on {root}"
                    );
                    is_new |= previous.is_none();
                }
                if is_new {
                    ensure!(
                        !payload_present || chain.get_store().has_payload(root),
                        "P1: voted {root} present without storing its payload"
                    );
                    self.record_signature(host, slot);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
