//! One pass of the node's loop. The head thread and the simulator both run it.

use cassowary_storage::DiskJob;
use cassowary_types::Timestamp;
use cassowary_types::p2p::{NetworkCommand, NetworkEvent};

use super::Node;
use crate::ProtocolError;
use crate::chain::ChainEvent;
use crate::signer::SignerEvent;

/// Connects a node to its network, its disks and its clients.
pub trait Driver {
    type Error: From<ProtocolError>;

    /// Returns the next event of the live channel, without waiting.
    fn take_event(&mut self) -> Option<NetworkEvent>;

    fn send_commands(
        &mut self,
        node: &Node,
        commands: Vec<NetworkCommand>,
    ) -> Result<(), Self::Error>;

    /// Like `take_event`, for the connection of a node with `StartOptions::has_signer`.
    fn take_signer_event(&mut self) -> Option<SignerEvent> {
        None
    }

    /// Sends `frame` on that connection.
    fn send_to_signer(&mut self, _frame: Vec<u8>) {}

    /// Runs `job` without blocking the caller or another job, and then causes a `Node::run_step`. A
    /// node has at most one unfinished job in each of its queues.
    fn start_disk_job(&mut self, job: DiskJob);

    /// Like `start_disk_job`, for a job that verifies signatures and should yield its core to the node's loop.
    fn start_verification_job(&mut self, job: DiskJob) {
        self.start_disk_job(job);
    }

    /// Publishes `Node::get_snapshot`. `events` may reach clients only if there is a snapshot.
    fn report_head(&mut self, node: &Node, events: Vec<ChainEvent>) -> Result<(), Self::Error>;
}

impl Node {
    /// Handles one batch of events, and then the timers and duties that are due. Call it whenever
    /// `driver` has an event or has ended a disk job, and at `get_next_deadline`. After an error, call
    /// `repair`.
    pub fn run_step<D: Driver>(
        &mut self,
        driver: &mut D,
        read_clock: impl Fn() -> Timestamp,
    ) -> Result<(), D::Error> {
        (self.has_driver, self.importer.has_vote_jobs) = (true, true);
        self.handle_batch(std::iter::from_fn(|| driver.take_event()), &read_clock)?;
        // The head is reported before duties run, since signing takes time.
        self.flush_outputs(driver)?;
        while let Some(event) = driver.take_signer_event() {
            self.duties.handle_signer_event(event, read_clock());
        }
        while let Some(event) =
            self.duties.get_tunnel_mut().and_then(|it| it.take_event(read_clock()))
        {
            self.handle_event(event, read_clock())?;
        }
        self.finish_vote_job(&read_clock)?;
        self.poll(read_clock())?;
        self.start_vote_job(&read_clock)?;
        self.flush_outputs(driver)
    }

    /// Sends the commands first, so that a block or payload is forwarded before it is imported.
    pub fn flush_outputs<D: Driver>(&mut self, driver: &mut D) -> Result<(), D::Error> {
        self.get_chain().get_store().check_table().map_err(ProtocolError::from)?;
        if let Some(tunnel) = self.duties.get_tunnel_mut() {
            self.commands.retain(|command| !tunnel.handle_command(command, self.last_call_time));
        }
        if let Some(frame) =
            self.duties.take_signer_frame(&self.importer.chain, self.last_call_time)
        {
            driver.send_to_signer(frame);
        }
        let commands = self.take_commands();
        driver.send_commands(self, commands)?;
        self.start_disk_jobs(driver);
        let events = self.update_head()?;
        driver.report_head(self, events)?;
        self.start_disk_jobs(driver);
        Ok(())
    }

    fn start_disk_jobs(&mut self, driver: &mut impl Driver) {
        let signing_job = self.duties.take_job(&self.importer.chain, self.last_call_time);
        let key_jobs = signing_job.into_iter().chain(self.readiness.record.take_job());
        let store_jobs = self.get_chain().get_store().take_jobs();
        let prefetch_job = self.importer.chain.take_prefetch_job();
        for job in key_jobs.chain(store_jobs).chain(self.sync.take_read_job()).chain(prefetch_job) {
            driver.start_disk_job(job);
        }
        let vote_jobs = self.vote_job.queue.take_job().into_iter().chain(self.sync.take_vote_job());
        let jobs = vote_jobs.chain(self.sync.take_authentication_job());
        for job in self.importer.pools.operations.take_jobs().chain(jobs) {
            driver.start_verification_job(job);
        }
    }
}
