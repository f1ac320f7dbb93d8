//! Tests of a `Client` on a real swarm, whose peer writes raw records.

use std::sync::Arc;
use std::time::Duration;

use cassowary_types::Root;
use cassowary_types::p2p::{PeerId, RequestError, Service};
use futures::StreamExt;
use libp2p::core::upgrade::Version;
use libp2p::{Swarm, Transport, swarm};
use tokio::io::AsyncWriteExt;
use tokio::sync::{mpsc, oneshot};
use tokio_util::compat::TokioAsyncReadCompatExt;

use super::*;
use crate::Direction;
use crate::transport::{ChannelStream, Handoff, Muxer, SendQueue, SendWindow};

const RESET_FLAG: u8 = 8;
/// The first stream that the dialer of a connection opens.
const STREAM_ID: u8 = 1;

fn encode_data_record(flags: u8, body: &[u8]) -> Vec<u8> {
    let header = [[0, 0, 0, flags], [0, 0, 0, STREAM_ID], (body.len() as u32).to_be_bytes()];
    let frame = [header.as_flattened(), body].concat();
    [&(2 * frame.len() as u32).to_le_bytes()[..], &frame].concat()
}

#[tokio::test]
async fn stream_that_is_confirmed_and_reset_before_the_first_write_fails_the_request() {
    let (mut peer_socket, socket) = tokio::io::duplex(4096);
    let (queue, (frame_sender, mut frames)) = (SendQueue::new(Arc::default()), mpsc::channel(1));
    let (muxer, _control) =
        Muxer::new(Box::new(socket.compat()), Direction::Outbound, true, |stream| {
            let window = Arc::new(SendWindow::new(None));
            ChannelStream::new(stream, PeerId(Root::ZERO), queue.clone(), frame_sender, window)
        });
    let (handoff, peer) = (Handoff::default(), libp2p::PeerId::random());
    let config = swarm::Config::with_tokio_executor()
        .with_substream_upgrade_protocol_override(Version::V1Lazy);
    let (streams, local_peer) = (Streams::new(Root::ZERO), libp2p::PeerId::random());
    let mut swarm = Swarm::new(handoff.clone().boxed(), streams, local_peer, config);
    let (open_sender, open_receiver) = mpsc::channel(1);
    swarm.behaviour_mut().register_connection(peer, open_receiver);
    handoff.add_connection(&mut swarm, peer, muxer, Direction::Outbound);
    tokio::spawn(swarm.count());

    let protocol = Protocol::Service(Service::History);
    let (stream_sender, stream_receiver) = oneshot::channel();
    open_sender.send((protocol, stream_sender)).await.unwrap();
    let stream = stream_receiver.await.unwrap();
    let confirmation = ["/multistream/1.0.0", &format_protocol_name(Root::ZERO, "history")]
        .map(|name| [&[name.len() as u8 + 1], name.as_bytes(), b"\n"].concat());
    // The frame of one byte proves that the records before it have been read.
    let records = [
        encode_data_record(0, &confirmation.concat()),
        encode_data_record(RESET_FLAG, &[]),
        vec![3, 0, 0, 0, 0],
    ];
    peer_socket.write_all(&records.concat()).await.unwrap();
    frames.recv().await.unwrap();

    let (sender, mut receiver) = mpsc::channel(1);
    let channel = PeerChannel::new(sender, InlineRequests::new(queue));
    let client = Client::new(RateLimiter::default());
    let request = client.create_request(channel, protocol, "request".into(), 10, Duration::MAX);
    let response = tokio::spawn(request.unwrap());
    assert!(receiver.recv().await.unwrap().1.send(stream).is_ok());
    assert_eq!(response.await.unwrap(), Err(RequestError::Disconnected));
}
