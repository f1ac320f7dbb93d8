//! Contacts with the boot nodes. Each address of a configured name is a boot node of its own.

use std::net::{IpAddr, SocketAddr};

use cassowary_types::p2p::PeerId;
use cassowary_types::{Backoff, Timestamp};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::limits::*;
use super::search::Need;
use super::{DialFailure, DialTarget, PeerManager, PeerRecord};

pub(super) struct BootNode {
    /// An index into `PeerManagerConfig::boot_nodes`.
    config_index: usize,
    target: DialTarget,
    /// The identity that answered last.
    peer: Option<PeerId>,
    is_unreachable: bool,
    /// Paces the dials while the node is unreachable, and otherwise the queries, so that a need
    /// that cannot be met does not load the boot node.
    backoff: Backoff,
    refresh_at: Timestamp,
    /// The local record that the boot node has.
    sent_record: PeerRecord,
}

impl PeerManager {
    /// Replaces the addresses of the configured boot node `config_index`.
    pub(super) fn set_boot_node_ips(&mut self, config_index: usize, ips: &[IpAddr]) {
        let is_other = |boot: &BootNode| boot.config_index != config_index;
        self.boot_nodes.retain(|boot| is_other(boot) || ips.contains(&boot.target.address.ip()));
        let kept_nodes = self.boot_nodes.iter().filter(|boot| !is_other(boot));
        let kept_ips = Vec::from_iter(kept_nodes.map(|boot| boot.target.address.ip()));
        let new_ips = (ips.iter().filter(|ip| !kept_ips.contains(ip)))
            .sample(&mut self.random, MAX_ADDRESSES_PER_NAME - kept_ips.len());
        let address = &self.config.boot_nodes[config_index];
        self.boot_nodes.extend(new_ips.into_iter().map(|ip| BootNode {
            config_index,
            target: DialTarget { address: (*ip, address.port).into(), peer: address.peer },
            peer: address.peer,
            is_unreachable: false,
            backoff: Backoff::default(),
            refresh_at: Timestamp::ZERO,
            sent_record: PeerRecord::default(),
        }));
        // The first one that is due gets the next query.
        self.boot_nodes.shuffle(&mut self.random);
    }

    /// A boot node can advertise this node only if it sees it in a family in which it listens. The
    /// other addresses of its name are therefore only a fallback.
    fn has_better_address(&self, boot: &BootNode) -> bool {
        let is_listening = |boot: &BootNode| {
            self.record.iter_addresses().any(|it| it.is_ipv6() == boot.target.address.is_ipv6())
        };
        !is_listening(boot)
            && self.boot_nodes.iter().any(|other| {
                other.config_index == boot.config_index
                    && is_listening(other)
                    && !other.is_unreachable
                    && other.peer != Some(self.config.local_peer)
            })
    }

    /// Dials the unreachable boot nodes. One that answers is contacted when the local record
    /// changes, while peers are needed, and at a long interval.
    pub(super) fn contact_boot_nodes(&mut self, now: Timestamp) {
        let needs_peers = self.needs_peers(now);
        // Dials in flight may meet the need. Otherwise one boot node at a time is asked.
        let mut may_query = needs_peers && self.dials.values().all(|dial| dial.is_repair);
        for index in 0..self.boot_nodes.len() {
            let boot = &self.boot_nodes[index];
            let (target, peer) = (boot.target, boot.peer);
            let record = self.create_record(target.address);
            // The refresh notices a new identity at the address of this node or of a banned one.
            let is_refused = peer.is_some_and(|peer| self.is_refused(peer, now));
            let is_needed = record != boot.sent_record || (may_query && boot.backoff.is_due(now));
            let is_due = match boot.is_unreachable {
                true => boot.backoff.is_due(now),
                false => now >= boot.refresh_at || (is_needed && !is_refused),
            };
            if !is_due || self.has_better_address(boot) {
                continue;
            }
            let is_repair = boot.is_unreachable;
            may_query &= is_repair || is_refused;
            match peer.filter(|peer| self.is_connected(*peer)) {
                Some(peer) => {
                    self.record_boot_contact(target.address, peer, record, now);
                    self.send_exchange(peer, needs_peers, now);
                }
                None => self.start_dial(target, Some(Need::BootNode), is_repair, now),
            }
        }
    }

    /// Records that `peer` at `address` has answered and has `sent_record`, if that is a boot node.
    pub(super) fn record_boot_contact(
        &mut self,
        address: SocketAddr,
        peer: PeerId,
        sent_record: PeerRecord,
        now: Timestamp,
    ) {
        let slot = self.config.slot_duration;
        let refresh_interval = slot * MAX_QUERY_INTERVAL_SLOTS;
        let max_delay = if self.connections.is_empty() { slot } else { refresh_interval };
        for boot in self.boot_nodes.iter_mut().filter(|boot| boot.target.address == address) {
            if std::mem::take(&mut boot.is_unreachable) || boot.sent_record != sent_record {
                boot.backoff.reset();
            }
            (boot.peer, boot.sent_record) = (Some(peer), sent_record);
            boot.backoff.record_failure(slot / 2..=max_delay, now, &mut self.random);
            boot.refresh_at = now + refresh_interval.mul_f64(self.random.random_range(0.5..1.5));
        }
    }

    /// Records the failure of a dial that began at `started_at`, if `target` is a boot node.
    pub(super) fn record_boot_failure(
        &mut self,
        target: DialTarget,
        cause: DialFailure,
        started_at: Timestamp,
    ) {
        let unreachable_count = self.boot_nodes.iter().filter(|boot| boot.is_unreachable).count();
        let slot = self.config.slot_duration;
        let max_delay = slot * (unreachable_count as u32 / 4).max(1);
        for boot in self.boot_nodes.iter_mut().filter(|boot| boot.target == target) {
            if !std::mem::replace(&mut boot.is_unreachable, true) {
                boot.backoff.reset();
            }
            if boot.backoff.get_failure_count() == 0 {
                let address = target.address;
                tracing::warn!(%address, %cause, "cannot reach a boot node; redialling");
            }
            boot.backoff.record_failure(slot / 4..=max_delay, started_at, &mut self.random);
        }
    }

    /// Redials `peer` if it is a boot node, since it may return with another identity.
    pub(super) fn lose_boot_node(&mut self, peer: PeerId) {
        for boot in self.boot_nodes.iter_mut().filter(|boot| boot.peer == Some(peer)) {
            boot.is_unreachable = true;
            boot.backoff.reset();
        }
    }

    /// Returns whether `target` is a boot node whose configured address names its identity.
    pub fn is_pinned(&self, target: DialTarget) -> bool {
        target.peer.is_some() && self.boot_nodes.iter().any(|boot| boot.target == target)
    }

    /// Dials the addresses that pin `peer` and, if it is another node and not connected, its last
    /// known address.
    pub fn probe_identity(&mut self, peer: PeerId, now: Timestamp) {
        let pins = self.boot_nodes.iter().filter(|boot| boot.target.peer == Some(peer));
        let known_address = (self.known_peers.get(peer))
            .filter(|_| peer != self.config.local_peer && !self.is_connected(peer))
            .and_then(|state| state.record.get_address());
        for address in Vec::from_iter(pins.map(|boot| boot.target.address).chain(known_address)) {
            self.start_dial(DialTarget { address, peer: Some(peer) }, None, false, now);
        }
    }

    /// Lets a new need query the boot nodes at once.
    pub(super) fn reset_boot_queries(&mut self) {
        let reachable_nodes = self.boot_nodes.iter_mut().filter(|boot| !boot.is_unreachable);
        reachable_nodes.for_each(|boot| boot.backoff.reset());
    }
}
