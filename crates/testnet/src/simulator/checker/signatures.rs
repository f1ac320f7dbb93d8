//! No honest validator signs anything slashable, no honest PTC seat votes both ways, and no signature
//! leaves a host before its signing record is durable.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, anyhow, bail, ensure};
use cassowary_protocol::Chain;
use cassowary_state::{BeaconState, process_slots};
use cassowary_storage::{ChainStore, KeyStore, MemoryDisk};
use cassowary_types::constants::PTC_SIZE;
use cassowary_types::p2p::Topic;
use cassowary_types::*;

use crate::simulator::ledger::Ledger;
use crate::simulator::process::derive_validator_keys;
use crate::simulator::scenario::{HostIndex, Scenario};

/// Reading a signing record is slow, so it is done in one slot for each this many validators.
const VALIDATORS_PER_UNCHECKED_SLOT: usize = 1000;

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

/// The signatures that a host has lost with its keys directory, and cannot have learned of again.
#[derive(Clone)]
pub struct Loss {
    /// When the lost signatures were published.
    pub times: Range<Timestamp>,
    /// The host can bound the sources of its votes only up to this epoch.
    pub justified_epoch: Epoch,
    /// Nothing that the host can see shows that a later slot had begun before its start.
    pub known_slot: Slot,
    /// The highest slot that the host's clock had shown before its start.
    pub last_slot: Slot,
}

impl Loss {
    fn hides_signature(&self, signature: Publication) -> bool {
        self.times.contains(&signature.time)
            && (signature.source_epoch > self.justified_epoch || signature.slot > self.known_slot)
    }
}

#[derive(Clone, Copy)]
struct Publication {
    time: Timestamp,
    slot: Slot,
    /// 0 unless the message is a committee vote.
    source_epoch: Epoch,
}

#[derive(Clone, Default)]
pub struct Activity {
    pub keys_disk: Arc<MemoryDisk>,
    pub chain_disk: Arc<MemoryDisk>,
    /// The highest source that `check_source` has passed for the running process.
    pub checked_source_epoch: Epoch,
    /// Damage can remove blocks that were durable.
    pub has_chain_damage: bool,
    /// Whether the keys directory has been replaced, or its keys changed, since the host last published a vote.
    pub has_suspect_keys: bool,
    publications: Vec<Publication>,
    losses: Vec<Loss>,
    /// Of any message. It is in the future if the host's clock was ahead.
    pub latest_slot: Slot,
    has_signed: bool,
}

impl Activity {
    /// Returns whether `loss` hides a signature.
    pub fn add_loss(&mut self, loss: Loss) -> bool {
        let is_hiding = self.publications.iter().any(|signature| loss.hides_signature(*signature));
        self.losses.push(loss);
        is_hiding
    }

    pub fn find_highest_source_epoch(&self) -> Epoch {
        self.publications.iter().map(|it| it.source_epoch).max().unwrap_or(0)
    }

    /// Returns whether the host can take a signature of its own for `slot` for another node's.
    pub fn has_lost_future_signature(&self, slot: Slot) -> bool {
        // A sync vote is not recorded, and can be the only signature of its slot.
        self.losses.iter().any(|loss| slot > loss.known_slot && slot <= loss.last_slot)
    }

    fn add_publication(&mut self, publication: Publication) {
        (self.has_signed, self.latest_slot) = (true, self.latest_slot.max(publication.slot));
        self.publications.push(publication);
    }

    /// Returns the error for a signature that conflicts with `earlier`.
    fn create_conflict(&self, earlier: Publication, message: String) -> anyhow::Error {
        match self.losses.iter().any(|loss| loss.hides_signature(earlier)) {
            true => anyhow!(message).context(UnprotectedSignature),
            false => anyhow!(message),
        }
    }
}

pub struct SignatureChecker {
    /// By validator: its honest host.
    owners: Vec<Option<HostIndex>>,
    /// By validator.
    votes: Vec<Vec<(AttestationData, Publication)>>,
    state_roots: BTreeMap<(Slot, u64), (Root, Publication)>,
    /// By block: each seat's vote.
    ptc_votes: HashMap<Root, Box<[Option<bool>; PTC_SIZE]>>,
    /// By block and host: the first PTC vote.
    ptc_publications: HashMap<(Root, HostIndex), Publication>,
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
            ptc_publications: HashMap::new(),
            activities: vec![Activity::default(); scenario.roles.len()],
        }
    }

    pub fn is_honest(&self, validator_index: u64) -> bool {
        self.owners[validator_index as usize].is_some()
    }

    pub fn has_voted_since(&self, validator: ValidatorIndex, slot: Slot) -> bool {
        self.votes[validator as usize].last().is_some_and(|(vote, _)| vote.slot >= slot)
    }

    /// Fails unless the bounds of an exported history cover each block and vote that `validator` has published.
    pub fn check_history(
        &self,
        validator: ValidatorIndex,
        block_slot: Option<Slot>,
        vote_epochs: Option<(Epoch, Epoch)>,
    ) -> Result<()> {
        let (source_epoch, target_epoch) = vote_epochs.unzip();
        let mut blocks =
            self.state_roots.keys().filter(|(_, proposer)| *proposer == u64::from(validator));
        let covers_vote = |(vote, _): &(AttestationData, _)| {
            Some(vote.source.epoch) <= source_epoch && Some(vote.target.epoch) <= target_epoch
        };
        ensure!(
            blocks.all(|(slot, _)| Some(*slot) <= block_slot)
                && self.votes[validator as usize].iter().all(covers_vote),
            "validator {validator} has signed beyond its exported history {block_slot:?}, {vote_epochs:?}"
        );
        Ok(())
    }

    pub fn take_has_signed(&mut self, host: HostIndex) -> bool {
        std::mem::take(&mut self.activities[host].has_signed)
    }

    pub fn has_missing_majority(&self, root: Root) -> bool {
        let votes = self.ptc_votes.get(&root).into_iter().flat_map(|votes| votes.iter());
        votes.filter(|vote| **vote == Some(false)).count() > PTC_SIZE / 2
    }

    /// Checks that the signing record of `host` would cover `slot`, and the `vote` of its validator,
    /// after a power loss.
    fn check_record(
        &self,
        host: HostIndex,
        slot: Slot,
        vote: Option<(ValidatorIndex, AttestationData)>,
        config: &NetworkConfig,
    ) -> Result<()> {
        if !slot.is_multiple_of(self.owners.len().div_ceil(VALIDATORS_PER_UNCHECKED_SLOT) as Slot) {
            return Ok(());
        }
        let keys = derive_validator_keys(vote.map(|(index, _)| index).as_slice());
        let record = KeyStore::open(&self.activities[host].keys_disk.copy_synced(), config, keys)?;
        let record = record.validators;
        let covers_vote = |(index, data): (_, AttestationData)| {
            record.get_vote_bounds(index).is_some_and(|bounds| {
                bounds.min_target_epoch > data.target.epoch
                    && bounds.min_source_epoch >= data.source.epoch
            })
        };
        ensure!(
            record.get_last_signed_slot() >= Some(slot) && vote.is_none_or(covers_vote),
            "P6: published a signature for slot {slot} before its signing record was durable"
        );
        Ok(())
    }

    /// Checks that `host` would hold a block that justifies `epoch`, a vote's source, after a power loss.
    fn check_source(&mut self, host: HostIndex, epoch: Epoch, ledger: &mut Ledger) -> Result<()> {
        let activity = &mut self.activities[host];
        if activity.has_chain_damage || epoch <= activity.checked_source_epoch {
            return Ok(());
        }
        activity.checked_source_epoch = epoch;
        let store = ChainStore::open(Arc::new(activity.chain_disk.copy_synced()), &ledger.config)?;
        for root in store.get_unfinalized_roots().into_iter().rev() {
            ledger.add_stored_block(root, &store)?;
            let mut state = BeaconState::clone(&ledger.get_block(root)?.state);
            // The votes of epoch 1 justify it only at the end of epoch 2, with or without a further block.
            if state.get_epoch() == 1 {
                process_slots(&mut state, get_start_slot(3), &ledger.config)?;
            }
            let checkpoints =
                [state.get_justified_checkpoint(), state.get_unrealized_justified_checkpoint()];
            if checkpoints.iter().any(|checkpoint| checkpoint.epoch >= epoch) {
                return Ok(());
            }
        }
        bail!("P6: published a vote with source epoch {epoch} before its justification was durable")
    }

    /// Checks the signatures of `host`'s own validators in a message that it publishes at `time`.
    /// Returns whether the message has a new committee vote or PTC vote of them.
    pub fn check_message(
        &mut self,
        (host, time): (HostIndex, Timestamp),
        topic: Topic,
        body: &[u8],
        chain: &Chain,
        ledger: &mut Ledger,
    ) -> Result<bool> {
        let (publication, new_vote) = match topic {
            Topic::Block => {
                let block = cassowary_history::decode_block_message(body)
                    .map_err(|error| anyhow!("published an undecodable block: {error:?}"))?
                    .message;
                let (slot, proposer) = (block.slot, block.proposer_index);
                let publication = Publication { time, slot, source_epoch: 0 };
                match self.state_roots.get(&(slot, proposer)) {
                    _ if self.owners[proposer as usize] != Some(host) => return Ok(false),
                    Some((root, _)) if *root == block.state_root => return Ok(false),
                    Some((_, earlier)) => {
                        let message =
                            format!("validator {proposer} signed two blocks for slot {slot}");
                        return Err(self.activities[host].create_conflict(*earlier, message));
                    }
                    None => {
                        self.state_roots.insert((slot, proposer), (block.state_root, publication))
                    }
                };
                (publication, None)
            }
            Topic::SubnetVote(_) if !cassowary_protocol::votes::is_presence(topic, body) => {
                let vote = decode_message::<Attestation>(body)?;
                let data = vote.data;
                let publication =
                    Publication { time, slot: data.slot, source_epoch: data.source.epoch };
                ledger.add_stored_block(data.beacon_block_root, chain.get_store())?;
                let committee = ledger.get_committee(data.beacon_block_root, data.slot)?;
                let mut new_vote = None;
                for index in vote.iter_positions().map(|position| committee[position]) {
                    let votes = &mut self.votes[index as usize];
                    if self.owners[index as usize] != Some(host)
                        || votes.iter().any(|it| it.0 == data)
                    {
                        continue;
                    }
                    if let Some((other, earlier)) =
                        votes.iter().find(|it| is_slashable(&data, &[it.0]))
                    {
                        let message = format!(
                            "validator {index} signed the slashable {data:?} after {other:?}"
                        );
                        return Err(self.activities[host].create_conflict(*earlier, message));
                    }
                    votes.push((data, publication));
                    new_vote = Some((index, data));
                }
                if new_vote.is_none() {
                    return Ok(false);
                }
                (publication, new_vote)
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
                    if previous == Some(!payload_present) {
                        let message = format!("PTC seat {seat} voted both ways on {root}");
                        let earlier = self.ptc_publications[&(root, host)];
                        return Err(self.activities[host].create_conflict(earlier, message));
                    }
                    is_new |= previous.is_none();
                }
                if !is_new {
                    return Ok(false);
                }
                ensure!(
                    !payload_present || chain.get_store().has_payload(root),
                    "P1: voted {root} present without storing its payload"
                );
                let publication = Publication { time, slot, source_epoch: 0 };
                self.ptc_publications.entry((root, host)).or_insert(publication);
                (publication, None)
            }
            _ => return Ok(false),
        };
        self.activities[host].add_publication(publication);
        self.activities[host].has_suspect_keys &= new_vote.is_none();
        self.check_record(host, publication.slot, new_vote, &ledger.config)?;
        self.check_source(host, publication.source_epoch, ledger)?;
        Ok(topic != Topic::Block)
    }
}
