use std::collections::BTreeSet;
use std::time::Duration;

use cassowary_network::NetworkOptions;
use cassowary_network::limits::*;
use cassowary_types::p2p::*;

use crate::harness::*;

#[tokio::test]
async fn request_reaches_its_service_and_returns_to_the_channel_that_asked() {
    let (mut server, mut client) = start_pair().await;
    let request = create_request(1, server.peer, Service::FinalizedBlocks);
    let request = OutboundRequest { body: create_body(MAX_REQUEST_BYTES), ..request };
    send_command(&client.live, NetworkCommand::Request(request)).await;
    let (id, service, body) = receive_request(&mut server.history).await;
    assert_eq!((service, body), (Service::FinalizedBlocks, create_body(MAX_REQUEST_BYTES)));
    let response = create_body(11 << 20);
    send_command(&server.history, NetworkCommand::Respond { id, result: Ok(response.clone()) })
        .await;
    assert!(receive_response(&mut client.live).await == (1, Ok(response)));
    let event = wait_for_event(&mut server.history, skip_link_load).await;
    assert!(matches!(event, NetworkEvent::ResponseFinished { id: finished, .. } if finished == id));
}

#[tokio::test]
async fn each_failure_yields_its_error() {
    let (mut server, mut client) = start_pair().await;
    let request = create_request(1, server.peer, Service::Chain);
    for (result, expected) in [
        (Err(Refusal::Expired), Err(Refusal::Expired.into())),
        (Ok(create_body(101)), Err(RequestError::Malformed)),
        (Ok(create_body(100)), Ok(create_body(100))),
        (Ok(create_body(0)), Ok(create_body(0))),
    ] {
        let request = OutboundRequest { max_response_bytes: 100, ..request.clone() };
        send_command(&client.live, NetworkCommand::Request(request)).await;
        let (id, ..) = receive_request(&mut server.live).await;
        send_command(&server.live, NetworkCommand::Respond { id, result }).await;
        assert_eq!(receive_response(&mut client.live).await, (1, expected));
    }
    for (request, expected) in [
        (
            OutboundRequest { timeout: Duration::from_millis(50), ..request.clone() },
            RequestError::Timeout,
        ),
        (OutboundRequest { peer: client.peer, ..request.clone() }, RequestError::Disconnected),
        (
            OutboundRequest { body: create_body(MAX_REQUEST_BYTES + 1), ..request.clone() },
            Refusal::InvalidRequest.into(),
        ),
    ] {
        send_command(&client.live, NetworkCommand::Request(request)).await;
        assert_eq!(receive_response(&mut client.live).await, (1, Err(expected)));
    }
}

#[tokio::test]
async fn disconnection_ends_every_request_once() {
    let (mut server, mut client) = start_pair().await;
    let request_count = 3 * MAX_OUTBOUND_REQUESTS_PER_PEER as u64;
    for id in 0..request_count {
        send_command(
            &client.history,
            NetworkCommand::Request(create_request(id, server.peer, Service::History)),
        )
        .await;
    }
    receive_request(&mut server.history).await;
    drop(server);
    let mut ids = BTreeSet::new();
    for _ in 0..request_count {
        let (id, result) = receive_response(&mut client.history).await;
        assert_eq!(result, Err(RequestError::Disconnected));
        assert!(ids.insert(id));
    }
}

#[tokio::test]
async fn unread_channel_keeps_its_responses_and_does_not_block_the_other() {
    let (mut server, mut client) = start_pair().await;
    let request_count = 3 * EVENT_CHANNEL_CAPACITY as u64;
    for id in 0..request_count {
        send_command(
            &client.history,
            NetworkCommand::Request(create_request(id, server.peer, Service::History)),
        )
        .await;
    }
    for _ in 0..request_count {
        let (id, _, body) = receive_request(&mut server.history).await;
        send_command(&server.history, NetworkCommand::Respond { id, result: Ok(body) }).await;
    }
    check_round_trip(&mut client, &mut server).await;
    let mut ids = BTreeSet::new();
    for _ in 0..request_count {
        let (id, result) = receive_response(&mut client.history).await;
        assert_eq!(result.unwrap(), id.to_le_bytes()[..]);
        assert!(ids.insert(id));
    }
}

#[tokio::test]
async fn abandoned_requests_count_against_the_peer_until_they_are_answered() {
    let (mut server, mut client) = start_pair().await;
    let request = create_request(1, server.peer, Service::History);
    let mut abandoned_ids = Vec::new();
    while abandoned_ids.len() < MAX_INBOUND_REQUESTS_PER_PEER {
        for _ in 0..MAX_OUTBOUND_REQUESTS_PER_PEER {
            let request = OutboundRequest { timeout: Duration::from_secs(2), ..request.clone() };
            send_command(&client.history, NetworkCommand::Request(request)).await;
            abandoned_ids.push(receive_request(&mut server.history).await.0);
        }
        for _ in 0..MAX_OUTBOUND_REQUESTS_PER_PEER {
            assert_eq!(receive_response(&mut client.history).await.1, Err(RequestError::Timeout));
        }
    }
    send_command(&client.history, NetworkCommand::Request(request)).await;
    assert_eq!(receive_response(&mut client.history).await.1, Err(Refusal::Busy.into()));
    check_round_trip(&mut client, &mut server).await;
    for id in abandoned_ids {
        send_command(
            &server.history,
            NetworkCommand::Respond { id, result: Ok(create_body(1 << 20)) },
        )
        .await;
        let event = Some(wait_for_event(&mut server.history, skip_link_load).await);
        assert!(
            matches!(event, Some(NetworkEvent::ResponseFinished { id: finished, .. }) if finished == id)
        );
    }
    assert!(server.network.get_peer_table().bans.is_empty());
}

#[tokio::test]
async fn slow_response_outlasts_its_timeout_and_a_cancelled_one_ends() {
    let mut server = TestNode::start(create_options(1, &[]));
    let mut client = TestNode::start(NetworkOptions {
        download_mbit_s: Some(1.0),
        ..create_options(2, &[&server])
    });
    client.wait_for_connection(server.peer).await;
    // The body takes 6 s at that rate.
    let (body, timeout) = (create_body(750_000), Duration::from_secs(3));
    for id in [1, 2] {
        let request =
            OutboundRequest { timeout, ..create_request(id, server.peer, Service::History) };
        send_command(&client.history, NetworkCommand::Request(request)).await;
        let id = receive_request(&mut server.history).await.0;
        send_command(&server.history, NetworkCommand::Respond { id, result: Ok(body.clone()) })
            .await;
    }
    send_command(&client.history, NetworkCommand::CancelRequest(RequestId(1))).await;
    assert!(receive_response(&mut client.history).await == (2, Ok(body)));
}

/// A load report can precede any other event.
fn skip_link_load(event: NetworkEvent) -> Option<NetworkEvent> {
    (!matches!(event, NetworkEvent::LinkLoad(_))).then_some(event)
}

#[tokio::test]
async fn packets_and_events_pass_while_commands_never_stop() {
    let (mut client, mut server) = start_pair().await;
    let commands = client.history.commands.clone();
    // On the network's own thread, it fills the channel before each of the driver's rounds.
    let fill_channel = async move {
        loop {
            while commands.try_send(NetworkCommand::CancelRequest(RequestId(0))).is_ok() {}
            tokio::task::yield_now().await;
        }
    };
    client.network.call_in_runtime(|| drop(tokio::spawn(fill_channel)));
    wait_until(|| client.history.commands.capacity() < COMMAND_CHANNEL_CAPACITY / 2).await;
    check_round_trip(&mut client, &mut server).await;
}
