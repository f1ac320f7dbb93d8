//! Checks every signature that leaves the signer, whichever node has asked for it and whether or not one
//! publishes it: none is slashable, none precedes its record, and none locks a key out.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use cassowary_protocol::signer::wire::{NodeMessage, SignerMessage};
use cassowary_protocol::signer::{Duty, Member, SignRequest, SignedMessage};
use cassowary_storage::{KeyStore, MemoryDisk};
use cassowary_types::*;

use super::SignerSetup;
use crate::simulator::checker::is_slashable;
use crate::simulator::fixture::Fixture;
use crate::simulator::host::World;
use crate::simulator::process::derive_validator_keys;
use crate::simulator::report::Counters;

pub struct SignerChecker {
    fixture: &'static Fixture,
    /// The member lists with which each vote was requested.
    vote_requests: HashMap<AttestationData, Vec<Vec<Member>>>,
    /// The highest epoch that an honest node has reported as justified.
    justified_epoch: Epoch,
    /// The signatures that have been checked.
    signatures: HashSet<Signature>,
    votes: BTreeMap<ValidatorIndex, Vec<AttestationData>>,
    block_roots: BTreeMap<(Slot, u64), Root>,
    ptc_votes: BTreeMap<(Slot, Root), bool>,
}

fn decode_frame<T: Decode>(frame: &[u8]) -> Result<Vec<T>> {
    Vec::from_ssz_bytes(frame).map_err(|error| anyhow!("a frame is undecodable: {error:?}"))
}

impl SignerChecker {
    pub fn new(setup: &SignerSetup, fixture: &'static Fixture) -> Self {
        let (vote_requests, signatures, block_roots, ptc_votes) = Default::default();
        let votes = setup.validators.iter().map(|index| (*index, Vec::new())).collect();
        Self {
            fixture,
            vote_requests,
            justified_epoch: 0,
            signatures,
            votes,
            block_roots,
            ptc_votes,
        }
    }

    pub fn record_requests(&mut self, frame: &[u8], is_honest: bool) -> Result<()> {
        for message in decode_frame(frame)? {
            match message {
                NodeMessage::Request(SignRequest::Vote(request)) => {
                    self.vote_requests.entry(request.data).or_default().push(request.members);
                }
                NodeMessage::Report(report) if is_honest => {
                    self.justified_epoch = self.justified_epoch.max(report.justified_epoch);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the validators whose keys have made the signature of `vote`.
    fn find_signers(&self, vote: &Attestation) -> Result<Vec<ValidatorIndex>> {
        let (config, positions) =
            (&self.fixture.config, BTreeSet::from_iter(vote.iter_positions()));
        let select_signers = |members: &Vec<Member>| {
            let members = members.iter().filter(|it| positions.contains(&(it.position as usize)));
            Vec::from_iter(members.map(|member| member.index))
        };
        let has_signed = |signers: &Vec<ValidatorIndex>| {
            let keys = derive_validator_keys(signers);
            let (keys, root) =
                (keys.iter().map(|key| &key.secret_key), config.get_vote_signing_root(&vote.data));
            config.signature_scheme.sign_aggregate(keys, root) == vote.signature
        };
        let requests = self.vote_requests.get(&vote.data).into_iter().flatten();
        requests
            .map(select_signers)
            .find(has_signed)
            .context("signed a vote that no node has requested")
    }

    pub fn check_frame(
        &mut self,
        frame: &[u8],
        clock: Timestamp,
        disk: &MemoryDisk,
        counters: &mut Counters,
    ) -> Result<()> {
        for message in decode_frame(frame)? {
            let SignerMessage::Signed(message) = message else { continue };
            let signature = match &message {
                SignedMessage::Proposal(proposal) => proposal.block.signature,
                SignedMessage::Vote(vote) => vote.attestation.signature,
                SignedMessage::PtcVote(vote) => vote.signature,
                _ => continue,
            };
            if self.signatures.insert(signature) {
                let (slot, duty) = message.get_duty();
                counters.increment(if duty == Duty::Block {
                    "signer_blocks"
                } else {
                    "signer_votes"
                });
                ensure!(
                    slot <= self.fixture.config.get_slot_at(clock),
                    "signed for the future slot {slot}"
                );
                self.check_message(&message, disk)?;
            }
        }
        Ok(())
    }

    fn check_message(&mut self, message: &SignedMessage, disk: &MemoryDisk) -> Result<()> {
        let (slot, mut vote) = (message.get_duty().0, None);
        match message {
            SignedMessage::Proposal(proposal) => {
                let (block, root) =
                    (&proposal.block.message, proposal.block.message.tree_hash_root());
                let earlier = self.block_roots.insert((slot, block.proposer_index), root);
                ensure!(earlier.is_none_or(|it| it == root), "signed two blocks for slot {slot}");
            }
            SignedMessage::PtcVote(vote) => {
                let PayloadAttestationData { beacon_block_root: root, payload_present, .. } =
                    vote.data;
                let earlier = self.ptc_votes.insert((slot, root), payload_present);
                ensure!(
                    earlier != Some(!payload_present),
                    "the PTC seats voted both ways on {root}"
                );
            }
            SignedMessage::Vote(signed) => {
                let (data, signers) =
                    (signed.attestation.data, self.find_signers(&signed.attestation)?);
                ensure!(
                    data.source.epoch <= self.justified_epoch
                        && data.target.epoch <= get_epoch(slot),
                    "signed {data:?}, which honest nodes cannot follow"
                );
                for index in &signers {
                    let votes = self.votes.entry(*index).or_default();
                    ensure!(
                        !is_slashable(&data, votes),
                        "validator {index} signed the slashable {data:?}"
                    );
                    votes.push(data);
                }
                vote = Some((signers, data));
            }
            _ => {}
        }
        let signers = vote.as_ref().map_or(&[][..], |(signers, _)| signers);
        let (config, keys) = (&self.fixture.config, derive_validator_keys(signers));
        let record = KeyStore::open(&disk.copy_synced(), config, keys)?.validators;
        let covers_vote = |(signers, data): &(Vec<_>, AttestationData)| {
            let mut bounds =
                signers.iter().map(|index| record.get_vote_bounds(*index).unwrap_or_default());
            bounds.all(|it| {
                it.min_target_epoch > data.target.epoch && it.min_source_epoch >= data.source.epoch
            })
        };
        ensure!(
            record.get_last_signed_slot() >= Some(slot) && vote.as_ref().is_none_or(covers_vote),
            "P6: sent a signature for slot {slot} before its signing record was durable"
        );
        Ok(())
    }

    pub fn check_recovery(&self, recovery_slot: Slot) -> Result<()> {
        let has_voted =
            |votes: &[AttestationData]| votes.last().is_some_and(|it| it.slot >= recovery_slot);
        let silent = self.votes.iter().find(|(_, votes)| !has_voted(votes));
        silent.map_or(Ok(()), |(index, _)| {
            Err(anyhow!("validator {index} of the signer does not vote"))
        })
    }

    /// Fails if the finalized chain lacks a block or a vote of the validators in over `max_count` of `slots`.
    pub fn check_duties(
        &self,
        slots: Range<Slot>,
        max_count: usize,
        world: &mut World,
    ) -> Result<()> {
        let (ledger, finalized) = (&world.checker.ledger, world.checker.finality.get_highest());
        let blocks = Vec::from_iter(ledger.iter_ancestors(finalized.root));
        let mut missed_slots = Vec::new();
        for slot in slots {
            let parent =
                blocks.iter().find(|known| known.slot < slot).context("no genesis block")?;
            let state = ledger.get_epoch_state(parent.root, slot)?;
            let votes = blocks.iter().flat_map(|known| &known.block.message.body.attestations);
            let votes = votes.filter(|it| {
                it.data.slot == slot && ledger.has_checkpoint(finalized.root, it.data.target)
            });
            let positions = BTreeSet::from_iter(votes.flat_map(Attestation::iter_positions));
            let is_own = |index: &ValidatorIndex| self.votes.contains_key(index);
            let committee = state.get_committee(slot)?;
            let lacks_vote = (committee.iter().enumerate())
                .any(|(position, index)| is_own(index) && !positions.contains(&position));
            let lacks_block =
                is_own(&state.get_proposer_index(slot)?) && blocks.iter().all(|it| it.slot != slot);
            missed_slots.extend((lacks_vote || lacks_block).then_some(slot));
        }
        world.network.counters.add("missed_signer_slots", missed_slots.len() as u64);
        ensure!(
            missed_slots.len() <= max_count,
            "the signer's validators missed duties in the slots {missed_slots:?}, expected at most {max_count}"
        );
        Ok(())
    }
}
