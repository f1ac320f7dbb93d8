//! The congestion controller that quinn is given.

use std::any::Any;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

/// Bytes that were sent at one instant and have been acknowledged or lost.
#[derive(Clone, Copy, Debug)]
pub struct Outcome {
    pub sent_at: Instant,
    pub byte_count: u64,
    pub is_lost: bool,
}

#[derive(Default)]
pub struct Callbacks {
    pub last_sent_number: u64,
    pub outcomes: Vec<Outcome>,
    pub acknowledged_count: u32,
    /// The largest acknowledged packet number, and the bytes that remained in flight.
    pub acknowledgement: Option<(u64, u64)>,
}

/// Records quinn's callbacks and never holds back a packet: the scheduler does that, by handing
/// quinn only what it may send at once.
#[derive(Clone, Default)]
pub struct FeedbackController(pub Arc<Mutex<Callbacks>>);

impl ControllerFactory for FeedbackController {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self::default())
    }
}

impl Controller for FeedbackController {
    fn on_sent(&mut self, _: Instant, _: u64, last_packet_number: u64) {
        self.0.lock().last_sent_number = last_packet_number;
    }

    fn on_ack(&mut self, _: Instant, sent_at: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        let mut callbacks = self.0.lock();
        callbacks.acknowledged_count += 1;
        match callbacks.outcomes.last_mut() {
            Some(last) if last.sent_at == sent_at && !last.is_lost => last.byte_count += bytes,
            _ => callbacks.outcomes.push(Outcome { sent_at, byte_count: bytes, is_lost: false }),
        }
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, largest: Option<u64>) {
        self.0.lock().acknowledgement = largest.map(|number| (number, in_flight));
    }

    fn on_congestion_event(&mut self, _: Instant, sent_at: Instant, _: bool, byte_count: u64) {
        self.0.lock().outcomes.push(Outcome { sent_at, byte_count, is_lost: true });
    }

    fn on_mtu_update(&mut self, _: u16) {}

    /// A window above 32 bits also turns off quinn's pacer.
    fn window(&self) -> u64 {
        1 << 32
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

pub fn get_controller(quic: &quinn_proto::Connection) -> FeedbackController {
    let controller = quic.congestion_state().clone_box().into_any().downcast();
    *controller.expect("the transport configuration sets the controller")
}
