//! The hostile behaviours that act on the connection, over loopback.

use std::time::Duration;

use cassowary_history::ChunkRequest;
use cassowary_history::messages::{HistoryQuery, HistoryRequest};
use cassowary_network::{Channel, Network, NetworkOptions};
use cassowary_testnet::hostile::history::{
    Behaviour, Forger, ForgerOptions, HostilePeerOptions, run_hostile_peer,
};
use cassowary_types::Encode;
use cassowary_types::p2p::{
    NetworkCommand, NetworkEvent, OutboundRequest, PeerId, RequestId, Service,
};

use crate::fixture::{FIXTURE, HOLDER, KEY_SEED, LAST_EPOCH, get_anchor};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(12);

/// Runs `test` with the history channel of a node that a hostile peer dials.
async fn run_attack(behaviour: Behaviour, test: impl AsyncFnOnce(Channel)) {
    let config = &FIXTURE.config;
    let options =
        ForgerOptions { behaviour, honest_response_count: 0, key_seed: KEY_SEED, seed: 1 };
    let anchor = get_anchor(LAST_EPOCH).clone();
    let forger = Forger::new(config.clone(), HOLDER.reader.clone(), anchor, options);
    let (network, channels) = Network::start(NetworkOptions {
        listen_address: Some("127.0.0.1:0".parse().unwrap()),
        ..NetworkOptions::new([1; 32], config.genesis_block_root, config.get_slot_duration())
    })
    .unwrap();
    let peers = network.get_identity().listen_address.clone().into_iter().collect();
    let options = HostilePeerOptions {
        listen_address: None,
        peers,
        renews_identity: false,
        share: Default::default(),
        log: None,
    };
    tokio::select! {
        result = run_hostile_peer(config, forger, &options) => panic!("the peer ended: {result:?}"),
        () = tokio::time::sleep(Duration::from_secs(120)) => panic!("the test did not end"),
        () = test(channels.history) => {}
    }
}

/// Returns the next event other than a report.
async fn receive_event(channel: &mut Channel) -> NetworkEvent {
    loop {
        match channel.events.recv().await.unwrap() {
            NetworkEvent::LinkLoad(_)
            | NetworkEvent::ResponseProgress { .. }
            | NetworkEvent::PeerShare { .. }
            | NetworkEvent::SignedRules(_)
            | NetworkEvent::ArrivingPayloads(_) => {}
            event => return event,
        }
    }
}

fn build_request(peer: PeerId, query: HistoryQuery) -> NetworkCommand {
    NetworkCommand::Request(OutboundRequest {
        id: RequestId(0),
        peer,
        service: Service::History,
        body: HistoryRequest { max_response_bytes: 1 << 20, query }.as_ssz_bytes().into(),
        max_response_bytes: 1 << 20,
        timeout: REQUEST_TIMEOUT,
    })
}

#[tokio::test]
async fn trickled_response_outlasts_its_timeout_and_arrives() {
    run_attack(Behaviour::Trickle, async |mut channel| {
        let Some(NetworkEvent::PeerConnected(peer)) = channel.events.recv().await else { panic!() };
        let chunk = ChunkRequest { index: 1, slot_count: 256, has_branch: true };
        channel.commands.send(build_request(peer, HistoryQuery::Chunk(chunk))).await.unwrap();
        assert!(tokio::time::timeout(REQUEST_TIMEOUT, receive_event(&mut channel)).await.is_err());
        let NetworkEvent::Response { result, .. } = receive_event(&mut channel).await else {
            panic!()
        };
        let expected = HOLDER.reader.read_chunk_response(chunk).unwrap();
        assert!(result.unwrap().ends_with(&expected));
    })
    .await;
}

#[tokio::test]
async fn flood_starts_after_a_request_and_its_unread_response_stays_in_transit() {
    run_attack(Behaviour::UnreadRequests, async |mut channel| {
        let Some(NetworkEvent::PeerConnected(peer)) = channel.events.recv().await else { panic!() };
        assert!(tokio::time::timeout(Duration::from_secs(1), channel.events.recv()).await.is_err());
        channel
            .commands
            .send(build_request(peer, HistoryQuery::Availability(false)))
            .await
            .unwrap();
        let id = loop {
            if let NetworkEvent::Request { id, .. } = channel.events.recv().await.unwrap() {
                break id;
            }
        };
        let result = Ok(vec![0; 400_000].into());
        channel.commands.send(NetworkCommand::Respond { id, result }).await.unwrap();
        let wait_for_end = async {
            while let NetworkEvent::Request { .. } | NetworkEvent::Response { .. } =
                receive_event(&mut channel).await
            {}
        };
        assert!(tokio::time::timeout(Duration::from_secs(4), wait_for_end).await.is_err());
    })
    .await;
}
