//! The budget is global to a process, so these tests have a binary of their own.

use std::collections::BTreeMap;
use std::time::Duration;

use cassowary_history::MAX_CHUNK_BYTES;
use cassowary_history::backfill::limits::RESERVED_POOL;
use cassowary_history::backfill::{Action, Inventory, ItemDownload, ItemKind, PeerInventory};
use cassowary_history::download::{Failure, MAX_PIECE_RESPONSE_BYTES, Urgency};
use cassowary_types::Root;
use cassowary_types::memory::install_memory_budget;
use cassowary_types::p2p::{PeerId, RequestId};

fn create_download() -> ItemDownload {
    install_memory_budget(|| -1);
    let mut download = ItemDownload::new(Default::default(), Urgency::Bulk, RequestId(0));
    let mut items = Inventory::default();
    items[ItemKind::Blocks] = (0..1000).collect();
    download.set_missing(items, &Inventory::default(), Duration::ZERO);
    download
}

fn add_source(download: &mut ItemDownload, peer: PeerId, now: Duration) {
    let items = download.get_missing().clone();
    download.add_peer(peer, now);
    download.set_peer_inventory(peer, PeerInventory { items, ..PeerInventory::default() }, now);
}

#[test]
fn reservations_shrink_to_their_guarantee_above_the_memory_budget() {
    let mut download = create_download();
    for peer in (0..100).map(|byte| PeerId(Root::repeat_byte(byte))) {
        add_source(&mut download, peer, Duration::ZERO);
        download.tracker.mark_proven(peer);
    }
    download.poll_actions(Duration::ZERO);
    let free_bytes = RESERVED_POOL.guaranteed_bytes - download.tracker.get_load().1;
    assert_eq!(free_bytes / MAX_PIECE_RESPONSE_BYTES, 1, "one response is kept for a trial");
}

#[test]
fn trickling_peers_do_not_exclude_a_new_peer_above_the_memory_budget() {
    check_new_peer_among_trickling_peers(10 << 20, 10 << 20);
}

#[test]
fn trickling_peers_do_not_exclude_a_chunk_of_20_mib_above_the_memory_budget() {
    check_new_peer_among_trickling_peers(20 << 20, 512 << 10);
}

#[test]
fn trickling_peers_do_not_exclude_a_whole_chunk_of_20_mib_from_release_0_5_3() {
    check_new_peer_among_trickling_peers(20 << 20, 20 << 20);
}

/// The new peer sends `item_bytes` in responses of `response_bytes`. The proven peer has no missing item. The
/// others claim the largest chunk, and send 1 KiB a second.
fn check_new_peer_among_trickling_peers(mut item_bytes: usize, response_bytes: usize) {
    const CONNECTION_TIME_S: u64 = 3000;
    let mut download = create_download();
    let [proven_peer, new_peer, trickling_peers @ ..] =
        [0, 1, 2, 3].map(|byte| PeerId(Root::repeat_byte(byte)));
    download.add_peer(proven_peer, Duration::ZERO);
    download.tracker.mark_proven(proven_peer);
    trickling_peers.into_iter().for_each(|peer| add_source(&mut download, peer, Duration::ZERO));
    let mut start_times = BTreeMap::new();
    for now in (0..CONNECTION_TIME_S + 600).map(Duration::from_secs) {
        if now.as_secs() == CONNECTION_TIME_S {
            add_source(&mut download, new_peer, now);
        }
        for (id, start_time) in &start_times {
            let seconds = now.saturating_sub(*start_time).as_secs() as usize;
            download.tracker.handle_progress(*id, 1024 * seconds, now);
        }
        for action in download.poll_actions(now) {
            if let Action::Cancel(id) = action {
                start_times.remove(&id);
            }
            let Action::Request { id, peer, max_bytes, .. } = action else { continue };
            let byte_count = if peer == new_peer { response_bytes } else { MAX_CHUNK_BYTES };
            if byte_count > max_bytes {
                download.handle_failure(id, Failure::TooLarge { byte_count }, now);
            } else if peer == new_peer {
                download.tracker.handle_response(id, [byte_count; 2], now);
                download.handle_verified(id, false, now);
                item_bytes = item_bytes.saturating_sub(byte_count);
            } else {
                start_times.insert(id, now);
            }
        }
        assert!(download.tracker.get_load().1 <= RESERVED_POOL.max_bytes);
        if item_bytes == 0 {
            return;
        }
    }
    panic!("the new peer's item did not arrive in 600 s");
}
