//! Mass joins on virtual time. The times are those of the model, not of the machine.

#![allow(clippy::unwrap_used)]

mod model;

use std::time::Duration;

use cassowary_history::backfill::{
    Action, DownloadOrder, Inventory, ItemDownload, ItemKind, PeerInventory,
};
use cassowary_history::download::Urgency;
use cassowary_types::p2p::{PeerId, RequestId};
use cassowary_types::{Root, Timestamp};
use model::{REFERENCE, Scenario, get_p99_ratio, run_swarm};

const SMALL: Scenario = Scenario {
    chunk_count: 1500,
    joiner_count: 40,
    arrival_window: Duration::from_secs(15),
    ..REFERENCE
};

#[test]
fn swarm_stays_near_the_bandwidth_bound_and_the_needed_bytes() {
    for seed in 1..=2 {
        let report = run_swarm(Scenario { seed, ..SMALL });
        assert!(get_p99_ratio(&report) <= 1.5, "{report:?}");
        assert!(report.byte_ratios.1 <= 1.15, "{report:?}");
    }
}

#[test]
fn forgers_waste_a_small_share_of_a_short_history_that_arrives_slowly() {
    let report =
        run_swarm(Scenario { chunk_count: 400, holder_mbit_s: 5.0, hostile_count: 30, ..SMALL });
    assert!(report.byte_ratios.1 <= 1.15, "{report:?}");
}

#[test]
fn holders_whose_responses_take_seconds_do_not_start_ever_more_of_them() {
    let report = run_swarm(Scenario { chunk_count: 400, holder_mbit_s: 5.0, ..SMALL });
    assert!(get_p99_ratio(&report) <= 1.5, "{report:?}");
}

#[test]
fn slow_holders_upload_each_chunk_about_once() {
    let report = run_swarm(Scenario { holder_mbit_s: 12.0, chunk_count: 600, ..SMALL });
    assert!(report.holder_upload_ratio <= 1.3, "{report:?}");
    assert!(get_p99_ratio(&report) <= 1.5, "{report:?}");
}

#[test]
fn newest_first_completes_and_costs_the_holders_more() {
    let scenario = Scenario { chunk_count: 200, joiner_count: 16, hostile_count: 3, ..SMALL };
    let rarest_first = run_swarm(scenario);
    let newest_first = run_swarm(Scenario { order: DownloadOrder::NewestFirst, ..scenario });
    assert!(newest_first.holder_upload_ratio > rarest_first.holder_upload_ratio);
}

#[test]
fn downloading_peers_that_announce_nothing_do_not_end_the_search() {
    let (mut download, now) =
        (ItemDownload::new(Default::default(), Urgency::Bulk, RequestId(0)), Timestamp::ZERO);
    let mut missing = Inventory::default();
    missing[ItemKind::Records] = (0..100).collect();
    download.set_missing(missing, &Inventory::default(), now);
    for peer in (0..40).map(|byte| PeerId(Root::repeat_byte(byte))) {
        download.add_peer(peer, now);
        download.set_peer_inventory(
            peer,
            PeerInventory { is_downloading: true, ..PeerInventory::default() },
            now,
        );
    }
    assert!(download.poll_actions(now).contains(&Action::FindPeers));
}
