//! One pass of the node's loop. The head thread and the simulator both run it.

use cassowary_types::Timestamp;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent};

use super::Node;
use crate::ProtocolError;
use crate::chain::ChainEvent;

/// Connects a node to its network and its clients.
pub trait Driver {
    type Error: From<ProtocolError>;

    /// Returns the next event of the live lane, without waiting.
    fn take_event(&mut self) -> Option<NetworkEvent>;

    fn send_commands(
        &mut self,
        node: &Node,
        commands: Vec<NetworkCommand>,
    ) -> Result<(), Self::Error>;

    /// Publishes `Node::get_snapshot`. `events` may reach clients only if there is a snapshot.
    fn report_head(&mut self, node: &Node, events: Vec<ChainEvent>) -> Result<(), Self::Error>;
}

impl Node {
    /// Handles one batch of events, and then the timers and duties that are due. Call it whenever
    /// `driver` has an event, and at `get_next_deadline`. After an error, call `repair`.
    pub fn run_step<D: Driver>(
        &mut self,
        driver: &mut D,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), D::Error> {
        self.handle_batch(std::iter::from_fn(|| driver.take_event()), &read_clock)?;
        // The head is reported before duties run, since they wait for the disk.
        self.flush_outputs(driver)?;
        self.poll(read_clock())?;
        self.flush_outputs(driver)
    }

    /// Sends the commands first, so that a block or payload is forwarded before it is imported.
    pub fn flush_outputs<D: Driver>(&mut self, driver: &mut D) -> Result<(), D::Error> {
        let commands = self.take_commands();
        driver.send_commands(self, commands)?;
        let events = self.update_head()?;
        driver.report_head(self, events)
    }
}
