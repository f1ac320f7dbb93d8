//! Tests of a `Muxer` whose peer writes raw records and reads nothing.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use cassowary_types::p2p::MAX_REQUEST_BYTES;
use futures::FutureExt;
use libp2p::core::muxing::StreamMuxer;
use tokio::io::{AsyncWriteExt as _, DuplexStream};
use tokio_util::compat::TokioAsyncReadCompatExt;

use super::*;
use crate::Direction;

const SOCKET_BYTES: usize = 512 * 1024;
const DATA: u8 = 0;
const PING: u8 = 2;
const SYN: u8 = 1;

struct Fixture {
    muxer: Muxer,
    frame_task: Pin<Box<dyn Future<Output = ()>>>,
    _control: MuxerControl,
    peer: DuplexStream,
    queue: Arc<SendQueue>,
    frames: mpsc::Receiver<ReceivedFrame>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_streams(true)
    }

    fn with_streams(has_only_requests: bool) -> Self {
        let (peer, socket) = tokio::io::duplex(SOCKET_BYTES);
        let (queue, (sender, frames)) = (SendQueue::new(Arc::default()), mpsc::channel(1));
        let (id, window) = (PeerId(Default::default()), Arc::new(SendWindow::new(None)));
        let (muxer, _control) = Muxer::new(
            Box::new(socket.compat()),
            Direction::Inbound,
            has_only_requests,
            |stream| ChannelStream::new(stream, id, queue.clone(), sender, window),
        );
        let frame_task = Box::pin(muxer.create_frame_task().fuse());
        Self { muxer, frame_task, _control, peer, queue, frames }
    }

    /// Returns whether the connection is still open.
    fn receive_record(&mut self, body: &[u8], is_frame: bool) -> bool {
        let header = ((body.len() as u32) << 1 | u32::from(is_frame)).to_le_bytes();
        self.peer.write_all(&[&header, body].concat()).now_or_never().unwrap().unwrap();
        self.poll_tasks()
    }

    /// Returns whether the connection is still open.
    fn poll_tasks(&mut self) -> bool {
        let context = &mut Context::from_waker(Waker::noop());
        _ = self.frame_task.as_mut().poll(context);
        Pin::new(&mut self.muxer).poll(context).is_pending()
    }

    fn receive_yamux_frame(&mut self, frame_type: u8, flags: u8, id: u8, length: usize) -> bool {
        let header = [[0, frame_type, 0, flags], [0, 0, 0, id], (length as u32).to_be_bytes()];
        let frame = [header.as_flattened(), &vec![0; length]].concat();
        // A header may be split across records.
        self.receive_record(&frame[..5], false) && self.receive_record(&frame[5..], false)
    }

    fn open_stream(&mut self) -> <Muxer as StreamMuxer>::Substream {
        let context = &mut Context::from_waker(Waker::noop());
        let Poll::Ready(Ok(stream)) = Pin::new(&mut self.muxer).poll_outbound(context) else {
            panic!("cannot open a stream");
        };
        stream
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
    let _stream = fixture.open_stream();
    // Neither a large frame nor the frames of an unknown stream raise the limit.
    assert!(fixture.receive_yamux_frame(DATA, 0, 2, 2 * MAX_REQUEST_BYTES));
    assert_eq!(fixture.count_accepted_frames(4, 1000), 1000);
    assert_eq!(fixture.count_accepted_frames(2, 1), MAX_SMALL_FRAME_COUNT);
}

#[test]
fn gossipsub_may_send_tiny_frames_on_two_inbound_streams_only() {
    let mut fixture = Fixture::with_streams(false);
    for (id, expected_count) in [(1, 1000), (3, 1000), (5, MAX_SMALL_FRAME_COUNT)] {
        assert!(fixture.receive_yamux_frame(DATA, SYN, id, 0));
        assert_eq!(fixture.count_accepted_frames(id, 1), expected_count);
    }
    // Gossipsub never reads from its outbound streams.
    let mut fixture = Fixture::with_streams(false);
    let _stream = fixture.open_stream();
    assert_eq!(fixture.count_accepted_frames(2, 1), MAX_SMALL_FRAME_COUNT);
}

#[test]
fn gossip_stream_is_limited_by_its_unread_frames() {
    let mut fixture = Fixture::with_streams(false);
    assert!(fixture.receive_yamux_frame(DATA, SYN, 1, 0));
    let context = &mut Context::from_waker(Waker::noop());
    let Poll::Ready(Ok(mut stream)) = Pin::new(&mut fixture.muxer).poll_inbound(context) else {
        panic!("no inbound stream");
    };
    for _ in 0..2 * MAX_UNREAD_GOSSIP_FRAMES / 1000 {
        assert_eq!(fixture.count_accepted_frames(1, 1), 1000);
        assert!(stream.read_to_end(&mut Vec::new()).now_or_never().is_none());
    }
    let frames = 0..2 * MAX_UNREAD_GOSSIP_FRAMES;
    let accepted_count = frames.take_while(|_| fixture.receive_yamux_frame(DATA, 0, 1, 1)).count();
    assert_eq!(accepted_count, MAX_UNREAD_GOSSIP_FRAMES);
}

#[tokio::test(start_paused = true)]
async fn gossip_write_fails_only_if_it_is_not_flushed_in_time() {
    let mut fixture = Fixture::with_streams(false);
    let mut stream = fixture.open_stream();
    let context = &mut Context::from_waker(Waker::noop());
    while stream.write(&[0]).now_or_never().is_some() {}
    assert!(Pin::new(&mut fixture.muxer).poll(context).is_pending());
    stream.flush().await.unwrap();
    tokio::time::sleep(GOSSIP_SEND_TIMEOUT).await;

    let body = vec![0; SOCKET_BYTES];
    let mut write = stream.write_all(&body);
    assert!(timeout(GOSSIP_SEND_TIMEOUT / 2, &mut write).await.is_err());
    let result = timeout(GOSSIP_SEND_TIMEOUT, write).await.expect("the write has no timeout");
    assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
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

#[test]
fn yamux_frames_of_one_round_share_a_flush() {
    let (mut peer, socket) = tokio::io::duplex(SOCKET_BYTES);
    let socket = futures::io::BufWriter::new(socket.compat());
    let (queue, (sender, _frames)) = (SendQueue::new(Arc::default()), mpsc::channel(1));
    let (mut muxer, _control) = Muxer::new(Box::new(socket), Direction::Inbound, true, |stream| {
        let window = Arc::new(SendWindow::new(None));
        ChannelStream::new(stream, PeerId(Default::default()), queue, sender, window)
    });
    let context = &mut Context::from_waker(Waker::noop());
    let mut streams = Vec::new();
    for _ in 0..3 {
        let Poll::Ready(Ok(mut stream)) = Pin::new(&mut muxer).poll_outbound(context) else {
            panic!("cannot open a stream");
        };
        futures::AsyncWriteExt::write_all(&mut stream, b"request").now_or_never().unwrap().unwrap();
        assert!(Pin::new(&mut muxer).poll(context).is_pending());
        streams.push(stream);
    }
    let mut bytes = Vec::new();
    let mut read_bytes = || tokio::io::AsyncReadExt::read_buf(&mut peer, &mut bytes).now_or_never();
    assert!(read_bytes().is_none());
    assert!(muxer.create_frame_task().now_or_never().is_none());
    while read_bytes().is_some() {}
    assert_eq!(bytes.windows(7).filter(|window| window == b"request").count(), 3);
}

#[test]
fn closed_socket_fails_the_muxer_and_dropped_muxer_ends_the_frame_task() {
    let mut fixture = Fixture::new();
    assert!(fixture.poll_tasks());
    fixture.peer.shutdown().now_or_never().unwrap().unwrap();
    assert!(!fixture.poll_tasks());

    let Fixture { muxer, mut frame_task, peer: _peer, frames: _frames, .. } = Fixture::new();
    assert!((&mut frame_task).now_or_never().is_none());
    drop(muxer);
    assert!(frame_task.now_or_never().is_some());
}
