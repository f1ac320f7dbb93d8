//! Peers whose schedule of upgrades differs from this node's.
//!
//! The handshake carries each side's schedule. A difference is only logged until its first epoch. From then on each
//! side would take the other's signatures for forgeries, so the two disconnect without a ban. A refused handshake
//! still delivers hints, and each side's `SignedRules`.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use cassowary_types::p2p::{NetworkEvent, Offense, PeerId};
use cassowary_types::{Epoch, MAX_UPGRADE_COUNT, Schedule, Timestamp, UpgradeId};
use metrics::{counter, gauge};
use ssz_derive::{Decode, Encode};

use super::NetworkCore;
use crate::channel::ChannelId;
use crate::limits::{MAX_INBOUND_REQUESTS, MAX_SIGNED_RULES_BYTES};

const WARNING_INTERVAL: Duration = Duration::from_secs(600);
/// Verdicts on a peer's messages can follow its disconnection by this many slots.
const RETENTION_SLOTS: u32 = 64;
const MAX_RETAINED_DIFFERENCES: usize = 4096;

/// A handshake without one, as that of release 0.5.3, claims the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(super) struct ScheduleClaim {
    upgrades: Vec<UpgradeId>,
    /// An encoded `SignedRules`, or nothing.
    signed_rules: Vec<u8>,
}

impl ScheduleClaim {
    pub fn is_within_limits(&self) -> bool {
        self.upgrades.len() <= MAX_UPGRADE_COUNT
            && self.signed_rules.len() <= MAX_SIGNED_RULES_BYTES
    }
}

struct Difference {
    /// The first epoch whose rules differ.
    epoch: Epoch,
    /// The last handshake, or the last tick at which the peer was connected.
    seen_at: Timestamp,
}

pub(super) struct Schedules {
    schedule: Schedule,
    epoch: Epoch,
    signed_rules: Bytes,
    differences: BTreeMap<PeerId, Difference>,
    retention: Duration,
    /// When the next warning is due, for upgrades that peers lack and for those that this node lacks.
    next_warning_at: [Timestamp; 2],
}

impl Schedules {
    pub fn new(schedule: Schedule, slot_duration: Duration) -> Self {
        let (epoch, signed_rules, differences, next_warning_at) = Default::default();
        let retention = slot_duration * RETENTION_SLOTS;
        Self { schedule, epoch, signed_rules, differences, retention, next_warning_at }
    }

    pub fn create_claim(&self) -> ScheduleClaim {
        let upgrades = self.schedule.get_ids().to_vec();
        ScheduleClaim { upgrades, signed_rules: self.signed_rules.to_vec() }
    }

    pub fn set_signed_rules(&mut self, signed_rules: Bytes) {
        self.signed_rules = signed_rules;
    }

    fn differs_in(&self, peer: PeerId, epoch: Epoch) -> bool {
        self.differences.get(&peer).is_some_and(|difference| difference.epoch <= epoch)
    }
}

impl NetworkCore {
    /// Records the `claim` of a handshake, and returns whether `peer` follows this node's rules now.
    pub(super) fn compare_schedules(&mut self, peer: PeerId, claim: ScheduleClaim) -> bool {
        let Schedules { schedule, differences, .. } = &mut self.schedules;
        let Some(epoch) = schedule.find_first_difference(&claim.upgrades) else {
            differences.remove(&peer);
            return true;
        };
        if differences.len() >= MAX_RETAINED_DIFFERENCES {
            let disconnected = differences.iter().filter(|it| !self.peers.contains_key(it.0));
            let oldest = disconnected.min_by_key(|it| it.1.seen_at).map(|it| *it.0);
            oldest.and_then(|peer| differences.remove(&peer));
        }
        differences.insert(peer, Difference { epoch, seen_at: self.now });
        if epoch > self.schedules.epoch {
            return true;
        }
        counter!("cassowary_peer_schedule_refusals_total").increment(1);
        if !claim.signed_rules.is_empty()
            && self.backlogs[ChannelId::Live as usize].count_control_events() < MAX_INBOUND_REQUESTS
        {
            self.push_event(ChannelId::Live, NetworkEvent::SignedRules(claim.signed_rules.into()));
        }
        false
    }

    pub(super) fn set_epoch(&mut self, epoch: Epoch) {
        self.schedules.epoch = epoch;
        let peers = self.peers.keys().copied().filter(|it| self.schedules.differs_in(*it, epoch));
        for peer in Vec::from_iter(peers) {
            self.disconnect_other_schedule(peer);
        }
    }

    /// Takes effect before the relay handles a further message.
    fn disconnect_other_schedule(&mut self, peer: PeerId) {
        self.manager.disconnect_other_schedule(peer, self.now);
        self.remove_peer(peer);
    }

    /// A peer whose clock leads can send data of its other rules before this node's clock reaches them.
    pub(super) fn report_peer(&mut self, peer: PeerId, offense: Offense, reason: &str) {
        let next_epoch = self.schedules.epoch.saturating_add(1);
        match offense == Offense::InvalidData && self.schedules.differs_in(peer, next_epoch) {
            true => self.disconnect_other_schedule(peer),
            false => self.manager.report_peer(peer, offense, reason, self.now),
        }
    }

    /// Runs once a tick.
    pub(super) fn report_schedule_differences(&mut self) {
        let (now, schedules) = (self.now, &mut self.schedules);
        schedules.differences.retain(|peer, difference| {
            if self.peers.contains_key(peer) {
                difference.seen_at = now;
            }
            now < difference.seen_at + schedules.retention
        });
        for (has_upgrade, cause) in [(true, "peer_lacks_upgrade"), (false, "node_lacks_upgrade")] {
            let epochs = (schedules.differences.values().map(|difference| difference.epoch))
                .filter(|epoch| schedules.schedule.get_upgrade_at(*epoch).is_some() == has_upgrade);
            let peer_count = epochs.clone().count();
            gauge!("cassowary_peers_other_schedule", "cause" => cause).set(peer_count as f64);
            let next_warning_at = &mut schedules.next_warning_at[usize::from(has_upgrade)];
            let Some(epoch) = epochs.min().filter(|_| now >= *next_warning_at) else { continue };
            *next_warning_at = now + WARNING_INTERVAL;
            let subject = match has_upgrade {
                true => {
                    "peers lack an upgrade of this node's upgrades.toml, or define it differently"
                }
                false => "peers claim an upgrade that this node's upgrades.toml lacks",
            };
            tracing::warn!(peer_count, epoch, "{subject}; they are no peers from that epoch on");
        }
    }
}
