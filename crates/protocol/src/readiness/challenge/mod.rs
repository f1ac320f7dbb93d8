//! Proves that an answer was signed after the start, whatever the node's clock shows. See `journal/nonce.md`.

mod relay;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_storage::StorageError;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent, Refusal, Service};
use cassowary_types::share::truncate_to_digest;
use cassowary_types::{PositionSet, Root, Slot};

pub use self::relay::{ChallengeMessage, ChallengeRelay, Receipt};
use super::limits::get_first_recent_slot;
use super::{Phase, ReadinessMachine};
use crate::chain::Chain;
use crate::import::Importer;
use crate::votes::{PresenceData, has_challenges};

/// The part of a wait that selects the signatures which depend on one of its nonces.
#[derive(Debug)]
pub struct Challenge {
    /// On the monotonic clock.
    start_time: Duration,
    slot_duration: Duration,
    /// The slot of `start_time` is at most this one, if one selected signer is honest.
    max_start_slot: Cell<Option<Slot>>,
    /// The signers of each slot's nominated digest, until its receipt arrives.
    held_presence: BTreeMap<(Slot, Root), PositionSet>,
}

impl Challenge {
    pub fn new(start_time: Duration, slot_duration: Duration) -> Self {
        let (max_start_slot, held_presence) = Default::default();
        Self { start_time, slot_duration, max_start_slot, held_presence }
    }

    pub fn get_max_start_slot(&self) -> Option<Slot> {
        self.max_start_slot.get()
    }

    /// Returns whether a signature of `signed_root` depends on a nonce. That nonce was then drawn by the end of `slot`.
    pub fn select_signature(
        &self,
        relay: &ChallengeRelay,
        (slot, signed_root): (Slot, Root),
        time: Duration,
    ) -> bool {
        let Some(nonce_time) = relay.find_nonce_time(signed_root, time) else { return false };
        let elapsed = nonce_time.saturating_sub(self.start_time);
        let start_slot = slot.saturating_sub(elapsed.div_duration_f64(self.slot_duration) as Slot);
        self.max_start_slot.update(|max_slot| max_slot.max(Some(start_slot)));
        true
    }

    pub fn hold_presence(&mut self, data: &PresenceData, signers: &PositionSet) {
        self.held_presence.entry((data.slot, data.challenge_root)).or_default().insert_all(signers);
    }

    /// Returns the held signers that `select_signature` accepts, and drops those of slots before `first_slot`.
    pub fn take_presence(
        &mut self,
        relay: &ChallengeRelay,
        first_slot: Slot,
        time: Duration,
    ) -> Vec<PositionSet> {
        let mut held = std::mem::take(&mut self.held_presence).split_off(&(first_slot, Root::ZERO));
        let selected = held.extract_if(.., |key, _| self.select_signature(relay, *key, time));
        let selected = selected.map(|(_, signers)| signers).collect();
        self.held_presence = held;
        selected
    }
}

impl ReadinessMachine {
    /// Gives `event` to the relay, and returns it unless it is only for the relay.
    pub fn route_event(
        &mut self,
        event: NetworkEvent,
        chain: &Chain,
        commands: &mut Vec<NetworkCommand>,
    ) -> Option<NetworkEvent> {
        match event {
            NetworkEvent::PeerConnected(peer) => self.relay.add_peer(peer),
            NetworkEvent::PeerDisconnected(peer) => self.relay.remove_peer(peer),
            NetworkEvent::Request { id, peer, service: Service::Challenge, body, .. } => {
                let result = match has_challenges(chain, self.get_clock_slot(chain)) {
                    true => self.relay.handle_message(peer, &body).map(|()| Default::default()),
                    false => Err(Refusal::Unavailable),
                };
                commands.push(NetworkCommand::Respond { id, result });
                return None;
            }
            NetworkEvent::Response { id, peer, .. } if self.relay.finish_request(id, peer) => {
                return None;
            }
            _ => {}
        }
        Some(event)
    }

    /// Tells the relay what validators sign in this slot: the head's graffiti, and the nominated digest.
    pub(super) fn add_subjects(&mut self, importer: &Importer) -> Result<(), StorageError> {
        if !self.relay.is_active() {
            return Ok(());
        }
        let (chain, clock_slot) = (&importer.chain, self.get_clock_slot(&importer.chain));
        let (config, head) = (chain.get_config(), chain.get_head());
        if head.slot >= get_first_recent_slot(config, clock_slot)
            && !self.relay.has_subject(head.root)
            && let Some(block) = chain.get_store().read_block(head.root)?
        {
            self.relay.add_subject(head.root, truncate_to_digest(block.message.body.graffiti));
        }
        if let Some(root) = importer.pools.presence.nominations.find_winner(config, clock_slot) {
            self.relay.add_subject(root, root);
        }
        Ok(())
    }

    /// Returns the digest for a block of `slot`.
    pub fn renew_digest(&mut self, slot: Slot) -> Root {
        self.relay.renew_digest(slot, self.clocks.boot_time);
        self.relay.get_digest()
    }

    /// Runs the relay, and returns the digest that the node's validators may sign.
    pub fn exchange_digests(&mut self, commands: &mut Vec<NetworkCommand>) -> Root {
        if matches!(&self.phase, Phase::Waiting(wait) if wait.awaits_nonce(self.clocks.system_time))
        {
            self.relay.request_ticks();
        }
        self.relay.send_messages(self.clocks.boot_time, commands);
        self.relay.get_digest()
    }
}
