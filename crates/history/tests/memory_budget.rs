//! The budget is global to a process, so these tests have a binary of their own.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_history::backfill::limits::{MAX_RESPONSE_BYTES, RESERVED_POOL};
use cassowary_history::backfill::{Action, Claims, Failure, Inventory, ItemKind, Scheduler};
use cassowary_types::Root;
use cassowary_types::memory::install_memory_budget;
use cassowary_types::p2p::PeerId;

#[test]
fn reservations_shrink_to_their_guarantee_above_the_memory_budget() {
    install_memory_budget(|| -1);
    let (mut scheduler, mut items) = (Scheduler::new(Default::default()), Inventory::default());
    items[ItemKind::Records] = (0..1000).collect();
    scheduler.set_missing(items.clone());
    for peer in (0..100).map(|byte| PeerId(Root::repeat_byte(byte))) {
        scheduler.add_peer(peer, Duration::ZERO);
        scheduler.mark_proven(peer);
        scheduler.set_claims(peer, Claims { items: items.clone(), ..Claims::default() });
    }
    scheduler.poll_actions(Duration::ZERO);
    assert_eq!(scheduler.get_load().1, RESERVED_POOL.guaranteed_bytes);
}

#[test]
fn trickling_peers_do_not_exclude_a_new_peer_above_the_memory_budget() {
    check_new_peer_among_trickling_peers(10 << 20);
}

/// The proven peer has no missing item. Each response of the others lasts until its timeout, which then doubles.
fn check_new_peer_among_trickling_peers(item_bytes: usize) {
    const CONNECTION_TIME_S: u64 = 3000;
    install_memory_budget(|| -1);
    let (mut scheduler, mut items) = (Scheduler::new(Default::default()), Inventory::default());
    items[ItemKind::Records] = (0..1000).collect();
    scheduler.set_missing(items.clone());
    let [proven_peer, new_peer, trickling_peers @ ..] =
        [0, 1, 2, 3].map(|byte| PeerId(Root::repeat_byte(byte)));
    scheduler.add_peer(proven_peer, Duration::ZERO);
    scheduler.mark_proven(proven_peer);
    let add_source = |scheduler: &mut Scheduler, peer, now| {
        scheduler.add_peer(peer, now);
        scheduler.set_claims(peer, Claims { items: items.clone(), ..Claims::default() });
    };
    trickling_peers.into_iter().for_each(|peer| add_source(&mut scheduler, peer, Duration::ZERO));
    let (mut expiry_times, mut timeout_factors) = (BTreeMap::new(), BTreeMap::new());
    for now in (0..CONNECTION_TIME_S + 600).map(Duration::from_secs) {
        if now.as_secs() == CONNECTION_TIME_S {
            add_source(&mut scheduler, new_peer, now);
        }
        for (ticket, _) in expiry_times.extract_if(.., |_, time| *time <= now) {
            scheduler.handle_failure(ticket, Failure::NoResponse, now);
        }
        for action in scheduler.poll_actions(now) {
            let Action::Request { ticket, peer, max_bytes, timeout, .. } = action else { continue };
            let byte_count = if peer == new_peer { item_bytes } else { MAX_RESPONSE_BYTES };
            if byte_count > max_bytes {
                scheduler.handle_failure(ticket, Failure::TooLarge { byte_count }, now);
            } else if peer == new_peer {
                return;
            } else if scheduler.has_fixed_timeout(ticket) {
                expiry_times.insert(ticket, now + timeout);
            } else {
                let factor = timeout_factors.entry(peer).or_insert(1);
                expiry_times.insert(ticket, now + timeout * *factor);
                *factor *= 2;
            }
        }
    }
    panic!("the new peer got no request for its item in 600 s");
}

/// Each test passes only while its bug shows. `docs/known-issues.md` lists them.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the new peer got no request for its item")]
    fn trickling_peers_do_not_exclude_a_chunk_of_20_mib_above_the_memory_budget() {
        check_new_peer_among_trickling_peers(20 << 20);
    }
}
