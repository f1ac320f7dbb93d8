//! The budget is global to a process, so this test has a binary of its own.

use std::time::Duration;

use cassowary_history::backfill::limits::RESERVED_POOL;
use cassowary_history::backfill::{Claims, Inventory, ItemKind, Scheduler};
use cassowary_types::Root;
use cassowary_types::memory::install_memory_budget;
use cassowary_types::p2p::PeerId;

#[test]
fn reservations_shrink_to_their_guarantee_above_the_memory_budget() {
    install_memory_budget(|| -1);
    let (mut scheduler, mut items) = (Scheduler::new(Default::default()), Inventory::default());
    items[ItemKind::Chunk] = (0..1000).collect();
    scheduler.set_missing(items.clone());
    for peer in (0..100).map(|byte| PeerId(Root::repeat_byte(byte))) {
        scheduler.add_peer(peer, Duration::ZERO);
        scheduler.mark_proven(peer);
        scheduler.set_claims(peer, Claims { items: items.clone(), ..Claims::default() });
    }
    scheduler.poll_actions(Duration::ZERO);
    assert_eq!(scheduler.get_load().1, RESERVED_POOL.guaranteed_bytes);
}
