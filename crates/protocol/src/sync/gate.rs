//! The start-up gate. A disk may have been rolled back undetectably, so after every start the node
//! neither signs nor reports a head until it has imported what its first peers can deliver.
//!
//! A busy honest peer and a false claim look alike, so the timeouts depend on what the node can
//! verify: how far its own head is behind the slot in which it started.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_types::p2p::PeerId;
use cassowary_types::{NetworkConfig, Slot, Timestamp};

use super::limits::FIRST_PEER_COUNT;

/// Connecting and verifying take a time that does not shrink with the slot.
const MIN_ANSWER_WINDOW: Duration = Duration::from_secs(1);
const MIN_CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest timeout, as a multiple of the shortest claim timeout.
const MAX_TIMEOUT_FACTOR: u32 = 12;
/// Without a drained synced peer, the answer window lasts the head's age divided by this. Peers
/// with an equally old head may be other joiners, or a network that restarts as a whole.
const HEAD_AGE_DIVISOR: u32 = 8;

/// A peer's last status, and whether all that it revealed has been imported.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub head_slot: Slot,
    pub is_synced: bool,
    pub is_drained: bool,
}

#[derive(Debug)]
pub struct StartupGate {
    config: NetworkConfig,
    is_peer_required: bool,
    start_slot: Slot,
    /// The slot of this node's head at the last `is_open`.
    head_slot: Slot,
    window_start: Timestamp,
    last_progress_time: Timestamp,
    first_peers: BTreeMap<PeerId, Claim>,
    /// The highest head of the peers that disconnected before they were drained.
    disconnected_head_slot: Slot,
    has_drained_peer: bool,
    /// A peer that is itself catching up is drained at once, which says nothing about the chain.
    has_drained_synced_peer: bool,
    has_synced_claim: bool,
}

impl StartupGate {
    pub fn new(config: &NetworkConfig, is_peer_required: bool, now: Timestamp) -> Self {
        Self {
            config: config.clone(),
            is_peer_required,
            start_slot: config.get_slot_at(now),
            head_slot: 0,
            window_start: now,
            last_progress_time: now,
            first_peers: BTreeMap::new(),
            disconnected_head_slot: 0,
            has_drained_peer: false,
            has_drained_synced_peer: false,
            has_synced_claim: false,
        }
    }

    /// Records a fetched block or payload of `slot`. A peer could back a false claim without end
    /// with those that the network creates after the start.
    pub fn record_progress(&mut self, slot: Slot, now: Timestamp) {
        if slot <= self.start_slot {
            self.last_progress_time = now;
        }
    }

    /// Records the state of a peer that has answered a status request.
    pub fn record_claim(&mut self, peer: PeerId, claim: Claim, now: Timestamp) {
        if self.first_peers.is_empty() && !self.has_drained_peer {
            (self.window_start, self.last_progress_time) = (now, now);
        }
        if claim.is_synced && !std::mem::replace(&mut self.has_synced_claim, true) {
            self.last_progress_time = now;
        }
        let is_late = now >= self.window_start + self.get_answer_window()
            && self.has_drained_synced_peer
            && self.get_head_age().is_zero();
        if is_late && !self.first_peers.contains_key(&peer) {
            return;
        }
        let entry = self.first_peers.entry(peer).or_insert(claim);
        // A peer that has caught up since it was drained holds more than it did then.
        let was_drained = entry.is_drained && (entry.is_synced || !claim.is_synced);
        *entry = Claim { is_drained: was_drained || claim.is_drained, ..claim };
        self.has_drained_peer |= claim.is_drained;
        self.has_drained_synced_peer |= claim.is_drained && claim.is_synced;
    }

    pub fn remove_peer(&mut self, peer: PeerId) {
        if let Some(claim) = self.first_peers.remove(&peer).filter(|claim| !claim.is_drained) {
            self.disconnected_head_slot = self.disconnected_head_slot.max(claim.head_slot);
        }
    }

    /// Returns how long before the start slot the head's slot began.
    fn get_head_age(&self) -> Duration {
        let slot_count = self.start_slot.saturating_sub(self.head_slot);
        self.config.get_slot_duration().saturating_mul(slot_count.try_into().unwrap_or(u32::MAX))
    }

    /// Returns the shortest and the longest claim timeout.
    fn get_timeout_range(&self) -> (Duration, Duration) {
        let min_timeout = (2 * self.config.get_slot_duration()).max(MIN_CLAIM_TIMEOUT);
        (min_timeout, min_timeout * MAX_TIMEOUT_FACTOR)
    }

    /// Returns the time for peers to answer, counted from the first answer.
    fn get_answer_window(&self) -> Duration {
        let min_window = self.config.get_slot_duration().max(MIN_ANSWER_WINDOW);
        if self.has_drained_synced_peer || !self.is_peer_required {
            return min_window;
        }
        (self.get_head_age() / HEAD_AGE_DIVISOR).clamp(min_window, self.get_timeout_range().1)
    }

    /// Returns the time without a block or payload after which a claim is taken as false.
    fn get_claim_timeout(&self) -> Duration {
        let ((min_timeout, max_timeout), head_age) =
            (self.get_timeout_range(), self.get_head_age());
        if head_age.is_zero() || self.has_drained_synced_peer {
            head_age.clamp(min_timeout, max_timeout)
        } else {
            max_timeout
        }
    }

    pub fn is_open(&mut self, head_slot: Slot, now: Timestamp) -> bool {
        self.head_slot = head_slot;
        // A clock that is set back must not extend the waits.
        self.start_slot = self.start_slot.min(self.config.get_slot_at(now));
        self.window_start = self.window_start.min(now);
        self.last_progress_time = self.last_progress_time.min(now);

        let claims = self.first_peers.values();
        let synced_count =
            claims.clone().filter(|claim| claim.is_drained && claim.is_synced).count();
        let has_heard_enough =
            synced_count >= FIRST_PEER_COUNT || now >= self.window_start + self.get_answer_window();
        if !has_heard_enough || (self.is_peer_required && !self.has_drained_peer) {
            return false;
        }
        if claims.clone().all(|claim| claim.is_drained) && self.disconnected_head_slot <= head_slot
        {
            return true;
        }
        let timeout = self.get_claim_timeout();
        let is_timed_out = now >= self.last_progress_time + timeout;
        if is_timed_out {
            tracing::warn!(?timeout, head_slot, "disregarding what some peers did not deliver");
            metrics::counter!("cassowary_sync_claim_timeouts_total").increment(1);
        }
        is_timed_out
    }
}

#[cfg(test)]
mod tests {
    use cassowary_types::{Root, SignatureScheme};

    use super::*;

    const START_SLOT: Slot = 1000;
    const SYNCED: Claim = Claim { head_slot: START_SLOT, is_synced: true, is_drained: true };
    const PENDING: Claim = Claim { is_drained: false, ..SYNCED };
    const UNSYNCED: Claim = Claim { head_slot: 0, is_synced: false, is_drained: true };

    /// Returns the time that is `seconds` after the start.
    fn get_time(seconds: u64) -> Timestamp {
        Duration::from_secs(12 * START_SLOT + seconds)
    }

    fn get_peer(index: u8) -> PeerId {
        PeerId(Root::repeat_byte(index))
    }

    /// The peers make their `claims` at the start.
    fn create_gate(is_peer_required: bool, claims: &[Claim]) -> StartupGate {
        let config = NetworkConfig {
            format_version: 1,
            signature_scheme: SignatureScheme::StandIn,
            genesis_time: 0,
            slot_duration_ms: 12_000,
            genesis_block_root: Root::ZERO,
            genesis_validators_root: Root::ZERO,
            boot_nodes: Vec::new(),
        };
        let mut gate = StartupGate::new(&config, is_peer_required, get_time(0));
        for (index, claim) in (0..).zip(claims) {
            gate.record_claim(get_peer(index), *claim, get_time(0));
        }
        gate
    }

    /// Returns the seconds after which `gate` opens for a head that is `age` slots old.
    fn find_opening_time(mut gate: StartupGate, age: Slot) -> Option<u64> {
        (0..3600).find(|seconds| gate.is_open(START_SLOT - age, get_time(*seconds)))
    }

    #[test]
    fn configured_peer_is_awaited_without_end() {
        assert_eq!(find_opening_time(create_gate(true, &[]), 0), None);
        assert_eq!(find_opening_time(create_gate(false, &[]), 1000), Some(12));
    }

    #[test]
    fn three_drained_peers_do_not_override_a_fourth_that_delivers() {
        let mut gate = create_gate(true, &[PENDING, SYNCED, SYNCED, SYNCED]);
        gate.record_progress(0, get_time(20));
        assert!(!gate.is_open(START_SLOT, get_time(40)));
        gate.record_claim(get_peer(0), SYNCED, get_time(41));
        assert!(gate.is_open(START_SLOT, get_time(41)));
    }

    #[test]
    fn blocks_from_after_the_start_do_not_back_a_claim() {
        let mut gate = create_gate(true, &[PENDING, SYNCED]);
        gate.record_progress(START_SLOT + 1, get_time(23));
        assert_eq!(find_opening_time(gate, 0), Some(24));
    }

    #[test]
    fn drained_peer_that_is_not_synced_does_not_refute_a_busy_synced_one() {
        assert_eq!(find_opening_time(create_gate(true, &[UNSYNCED, PENDING]), 1), Some(288));
    }

    #[test]
    fn false_claim_does_not_delay_a_network_that_starts_with_a_current_head() {
        assert_eq!(find_opening_time(create_gate(true, &[UNSYNCED, PENDING]), 0), Some(24));
    }

    #[test]
    fn drained_synced_peer_shortens_the_timeout_only_to_the_age_of_the_head() {
        let find_time = |age| find_opening_time(create_gate(true, &[SYNCED, PENDING]), age);
        assert_eq!([1, 10, 1000].map(find_time), [24, 120, 288].map(Some));
    }

    #[test]
    fn claim_of_a_disconnected_peer_is_awaited_only_if_its_head_is_newer() {
        let find_time = |head_slot| {
            let mut gate = create_gate(true, &[Claim { head_slot, ..PENDING }, UNSYNCED]);
            gate.remove_peer(get_peer(0));
            find_opening_time(gate, 4)
        };
        assert_eq!([START_SLOT - 3, START_SLOT - 4].map(find_time), [288, 12].map(Some));
    }

    #[test]
    fn wait_for_a_synced_peer_grows_with_the_age_of_the_head() {
        let find_time = |age| find_opening_time(create_gate(true, &[UNSYNCED; 3]), age);
        assert_eq!([8, 64, 1000].map(find_time), [12, 96, 288].map(Some));
        assert_eq!(find_opening_time(create_gate(true, &[SYNCED]), 1000), Some(12));
    }

    #[test]
    fn peer_that_catches_up_is_drained_again() {
        let mut gate = create_gate(true, &[UNSYNCED]);
        gate.record_claim(get_peer(0), PENDING, get_time(5));
        assert!(!gate.is_open(START_SLOT - 8, get_time(100)));
        gate.record_claim(get_peer(0), SYNCED, get_time(100));
        assert!(gate.is_open(START_SLOT, get_time(100)));
    }

    #[test]
    fn false_claim_times_out_only_beside_a_drained_peer() {
        let mut gate = create_gate(true, &[PENDING]);
        assert!(!gate.is_open(START_SLOT, get_time(1000)));
        gate.record_claim(get_peer(1), SYNCED, get_time(1000));
        assert!(gate.is_open(START_SLOT, get_time(1000)));
    }
}
