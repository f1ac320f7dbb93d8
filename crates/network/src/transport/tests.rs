//! Tests of a `Muxer` whose peer writes raw records and reads nothing.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use cassowary_types::p2p::MAX_REQUEST_BYTES;
use futures::FutureExt;
use libp2p::core::muxing::StreamMuxer;
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio_util::compat::TokioAsyncReadCompatExt;

use super::*;
use crate::Direction;

const SOCKET_BYTES: usize = 512 * 1024;
const DATA: u8 = 0;
const PING: u8 = 2;
const SYN: u8 = 1;

struct Fixture {
    muxer: Muxer,
    _control: MuxerControl,
    peer: DuplexStream,
    queue: Arc<SendQueue>,
    frames: mpsc::Receiver<ReceivedFrame>,
}

impl Fixture {
    fn new() -> Self {
        let (peer, socket) = tokio::io::duplex(SOCKET_BYTES);
        let (queue, (sender, frames)) = (SendQueue::new(Arc::default()), mpsc::channel(1));
        let (id, window) = (PeerId(Default::default()), Arc::new(SendWindow::new(None)));
        let (muxer, _control) =
            Muxer::new(Box::new(socket.compat()), Direction::Inbound, true, |stream| {
                ChannelStream::new(stream, id, queue.clone(), sender, window)
            });
        Self { muxer, _control, peer, queue, frames }
    }

    /// Returns whether the connection is still open.
    fn receive_record(&mut self, body: &[u8], is_frame: bool) -> bool {
        let header = ((body.len() as u32) << 1 | u32::from(is_frame)).to_le_bytes();
        self.peer.write_all(&[&header, body].concat()).now_or_never().unwrap().unwrap();
        Pin::new(&mut self.muxer).poll(&mut Context::from_waker(Waker::noop())).is_pending()
    }

    fn receive_yamux_frame(&mut self, frame_type: u8, flags: u8, id: u8, length: usize) -> bool {
        let header = [[0, frame_type, 0, flags], [0, 0, 0, id], (length as u32).to_be_bytes()];
        let frame = [header.as_flattened(), &vec![0; length]].concat();
        // A header may be split across records.
        self.receive_record(&frame[..5], false) && self.receive_record(&frame[5..], false)
    }

    fn count_accepted_frames(&mut self, id: u8, length: usize) -> usize {
        (0..1000).take_while(|_| self.receive_yamux_frame(DATA, 0, id, length)).count()
    }
}

#[test]
fn tiny_frames_close_the_connection_on_either_kind_of_stream() {
    let mut fixture = Fixture::new();
    assert!(fixture.receive_yamux_frame(DATA, SYN, 1, 0));
    assert_eq!(fixture.count_accepted_frames(1, 1), MAX_SMALL_FRAME_COUNT);

    let mut fixture = Fixture::new();
    let context = &mut Context::from_waker(Waker::noop());
    let Poll::Ready(Ok(_stream)) = Pin::new(&mut fixture.muxer).poll_outbound(context) else {
        panic!("cannot open a stream");
    };
    // Neither a large frame nor the frames of an unknown stream raise the limit.
    assert!(fixture.receive_yamux_frame(DATA, 0, 2, 2 * MAX_REQUEST_BYTES));
    assert_eq!(fixture.count_accepted_frames(4, 1000), 1000);
    assert_eq!(fixture.count_accepted_frames(2, 1), MAX_SMALL_FRAME_COUNT);
}

#[test]
fn inbound_stream_carries_at_most_one_request() {
    let mut fixture = Fixture::new();
    assert!(fixture.receive_yamux_frame(DATA, SYN, 1, MAX_REQUEST_BYTES));
    let expected_count = (MAX_REQUEST_STREAM_BYTES - MAX_REQUEST_BYTES) / 512;
    assert_eq!(fixture.count_accepted_frames(1, 512), expected_count);
    assert!(!Fixture::new().receive_yamux_frame(DATA, SYN, 1, MAX_REQUEST_STREAM_BYTES + 1));
}

#[test]
fn frames_arrive_while_a_pong_waits_for_the_socket() {
    let mut fixture = Fixture::new();
    fixture.queue.push_frame(vec![0; 2 * SOCKET_BYTES].into());
    assert!(fixture.receive_yamux_frame(PING, SYN, 0, 0));
    assert!(fixture.receive_record(b"block", true));
    assert_eq!(fixture.frames.try_recv().map(|it| it.frame), Ok("block".into()));
}
