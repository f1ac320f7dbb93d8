//! The event loop of the history thread.

use std::collections::BTreeMap;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_api::ReadRequest;
use cassowary_network::Channel;
use cassowary_protocol::history::{
    DownloadOptions, HistoryProgress, HistoryService, JobContext, LocalStake, Output, RootRequest,
};
use cassowary_state::Anchor;
use cassowary_storage::StorageError;
use cassowary_types::Slot;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::{CheckpointRequest, Download, HistoryDriverOptions};
use crate::priority::{BACKGROUND_NICENESS, create_priority_hook};

const WORKER_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Network events that are handled before the service is polled.
const MAX_EVENT_BATCH: usize = 64;

pub(super) struct Channels {
    pub network: Channel,
    pub finalized: watch::Receiver<Option<Anchor>>,
    pub stake: watch::Receiver<Option<LocalStake>>,
    pub prioritized_slots: mpsc::Receiver<Slot>,
    pub prioritized_roots: mpsc::Receiver<RootRequest>,
    pub reads: mpsc::Receiver<ReadRequest>,
    pub checkpoint_requests: mpsc::Receiver<CheckpointRequest>,
    pub progress: watch::Sender<HistoryProgress>,
    pub failure: watch::Sender<Option<Arc<StorageError>>>,
}

pub(super) fn spawn_service(
    context: Arc<JobContext>,
    options: HistoryDriverOptions,
    mut channels: Channels,
) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .max_blocking_threads(options.worker_count.max(1))
        .thread_keep_alive(WORKER_IDLE_TIMEOUT)
        .thread_name("history-worker")
        .on_thread_start(create_priority_hook(BACKGROUND_NICENESS))
        .build()?;
    let scheduler_options = DownloadOptions {
        order: options.order,
        seed: rand::random(),
        download_mbit_s: options.download_mbit_s,
    };
    let service = HistoryService::new(context.clone(), scheduler_options);
    std::thread::Builder::new().name("history".into()).spawn(move || {
        if let Err(error) = runtime.block_on(run_service(service, context, &mut channels)) {
            channels.failure.send_replace(Some(Arc::new(error)));
        }
    })?;
    Ok(())
}

async fn run_service(
    mut service: HistoryService,
    context: Arc<JobContext>,
    channels: &mut Channels,
) -> Result<(), StorageError> {
    // The service only compares its times, so it runs on the monotonic clock.
    let start_time = Instant::now();
    let mut jobs = JoinSet::new();
    let mut checkpoint_reply = None::<tokio::sync::oneshot::Sender<_>>;
    let mut read_replies = BTreeMap::<_, tokio::sync::oneshot::Sender<_>>::new();
    let mut events = Vec::new();
    loop {
        for output in service.poll_outputs(start_time.elapsed()) {
            match output {
                // A closed channel also closes `events`, which ends the loop.
                Output::Command(command) => _ = channels.network.commands.send(command).await,
                // A worker cannot raise its priority again.
                Output::Job(job) if job.is_urgent() => {
                    let context = context.clone();
                    let thread = std::thread::Builder::new().name("history-replay".into());
                    let thread = thread.spawn(move || job.run(&context))?;
                    jobs.spawn_blocking(|| thread.join().unwrap_or_else(|it| resume_unwind(it)));
                }
                Output::Job(job) => {
                    let context = context.clone();
                    jobs.spawn_blocking(move || job.run(&context));
                }
                Output::Checkpoint(result) => {
                    if let Some(reply) = checkpoint_reply.take() {
                        _ = reply.send(result);
                    }
                }
            }
        }
        for (id, outcome) in service.take_read_outcomes() {
            if let Some(reply) = read_replies.remove(&id) {
                _ = reply.send(outcome);
            }
        }
        channels.progress.send_modify(|progress| {
            *progress = service.get_progress();
            // Under this lock, so that it cannot undo what `HistoryHandle::change_stake` has cleared.
            progress.share.is_stake_covered &= channels.stake.has_changed().is_ok_and(|it| !it);
        });

        let deadline = service.get_deadline().map(|time| start_time + time);
        tokio::select! {
            event_count = channels.network.events.recv_many(&mut events, MAX_EVENT_BATCH) => {
                if event_count == 0 {
                    return Ok(());
                }
                let now = start_time.elapsed();
                events.drain(..).for_each(|event| service.handle_network_event(event, now));
            }
            Some(first_result) = jobs.join_next() => {
                let other_results = std::iter::from_fn(|| jobs.try_join_next());
                for result in std::iter::once(first_result).chain(other_results) {
                    let result = result.map_err(std::io::Error::other)?;
                    service.handle_job_result(result, start_time.elapsed())?;
                }
            }
            change = channels.finalized.changed() => {
                if change.is_err() {
                    return Ok(());
                }
                if let Some(anchor) = channels.finalized.borrow_and_update().clone() {
                    service.set_local_stake(channels.stake.borrow_and_update().clone());
                    service.set_finalized(anchor);
                }
            }
            Ok(()) = channels.stake.changed() => {
                service.set_local_stake(channels.stake.borrow_and_update().clone());
            }
            Some(slot) = channels.prioritized_slots.recv() => service.prioritize_slot(slot),
            Some(root) = channels.prioritized_roots.recv() => {
                service.prioritize_root(root, start_time.elapsed());
            }
            Some(ReadRequest { item, client_address, reply }) = channels.reads.recv() => {
                let id = service.start_read(item, client_address, start_time.elapsed());
                read_replies.insert(id, reply);
            }
            Some(request) = channels.checkpoint_requests.recv() => {
                checkpoint_reply = Some(request.reply);
                let now = start_time.elapsed();
                match request.download {
                    Download::Checkpoint(checkpoint, registry) => {
                        service.download_checkpoint(checkpoint, registry, now)
                    }
                    Download::Link(anchor) => service.download_link(anchor, now),
                }
            }
            () = tokio::time::sleep_until(deadline.unwrap_or(start_time).into()),
                if deadline.is_some() => {}
        }
    }
}
