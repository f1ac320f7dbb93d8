//! Measures the data directory of a node without validators that follows the reference load with default options.
//!
//! The stores and the history service are the node's own, on real files. The blocks come straight from a chain builder,
//! and two peers announce every segment.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cassowary_node::builder::{BuilderPolicy, LogNormalPolicy};
use cassowary_protocol::history::{
    HistoryService, HistoryStores, JobContext, MIN_ANNOUNCED_COPIES, Output,
};
use cassowary_state::{Anchor, BlockOptions, ChainBuilder, GenesisOptions};
use cassowary_storage::{
    CHAIN_DIRECTORY, ChainStore, HISTORY_DIRECTORY, HistoryOptions, HistoryStore,
    MAX_REPLAY_EPOCHS, OsDisk, RetentionOptions, SnapshotStore, get_served_epoch_count,
};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::p2p::{NetworkEvent, PeerId};
use cassowary_types::share::{Share, ShareRecord};
use cassowary_types::{PayloadStatus, Root, Slot, Timestamp};
use clap::Parser;

const SLOT_DURATION: Duration = Duration::from_secs(12);
const SLOTS_PER_YEAR: f64 = 365.25 * 7200.0;
/// Long enough that the chain store's log, which grows and is cut, has about the same size in each sample.
const SAMPLE_INTERVAL_SLOTS: Slot = 16_384;
/// One in this many payloads is withheld or late.
const EMPTY_INTERVAL_SLOTS: Slot = 25;

#[derive(Parser)]
struct Arguments {
    /// The data directory is created in it, and removed at the end.
    #[arg(long)]
    parent_directory: PathBuf,
    /// The measured slots, after the warm-up.
    #[arg(long, default_value_t = 131_072)]
    slots: u64,
    #[arg(long, default_value_t = 300_000)]
    validators: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// Returns the allocated bytes of the files in `directory`: of payloads, and of all others.
fn measure_files(directory: &Path) -> std::io::Result<[f64; 2]> {
    let mut byte_counts = [0.0; 2];
    for name in [CHAIN_DIRECTORY, HISTORY_DIRECTORY] {
        for entry in std::fs::read_dir(directory.join(name))? {
            let entry = entry?;
            let is_payload = entry.file_name().to_string_lossy().starts_with("payloads-");
            byte_counts[usize::from(!is_payload)] += entry.metadata()?.blocks() as f64 * 512.0;
        }
    }
    Ok(byte_counts)
}

fn run_jobs(
    service: &mut HistoryService,
    context: &JobContext,
    mut now: Timestamp,
) -> anyhow::Result<()> {
    for _ in 0..8 {
        now += Duration::from_secs(1);
        for output in service.poll_outputs(now) {
            if let Output::Job(job) = output {
                service.handle_job_result(job.run(context), now)?;
            }
        }
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let Arguments { parent_directory, slots, validators, seed } = Arguments::parse();
    let directory = tempfile::tempdir_in(parent_directory)?;
    let parameters = Some(Default::default());
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        validator_count: validators,
        parameters,
        ..Default::default()
    });
    let (config, root) = (builder.get_config().clone(), builder.get_config().genesis_block_root);
    let open_disk = |name| OsDisk::open(&directory.path().join(name)).map(Arc::new);
    let history_disk = open_disk(HISTORY_DIRECTORY)?;
    let payload_retention = RetentionOptions::default().apply(history_disk.clone(), root, seed)?;
    let history =
        HistoryStore::open(history_disk.clone(), root, HistoryOptions { payload_retention })?;
    let chain = ChainStore::open_with_payloads(
        open_disk(CHAIN_DIRECTORY)?,
        &config,
        history.get_payload_store().clone(),
    )?;
    let stores = HistoryStores {
        history,
        snapshots: SnapshotStore::open(history_disk, root)?,
        chain: chain.clone(),
    };
    let context = Arc::new(JobContext::new(config, stores));
    let mut service = HistoryService::new(context.clone(), Default::default());
    let record = ShareRecord { share: Share::ALL, end_segment: u32::MAX, ..Default::default() };
    for peer in (0..MIN_ANNOUNCED_COPIES).map(|index| PeerId(Root::repeat_byte(index as u8))) {
        for event in [
            NetworkEvent::PeerConnected(peer),
            NetworkEvent::PeerShare { peer, record, is_listening: true },
        ] {
            service.handle_network_event(event, Timestamp::ZERO);
        }
    }
    chain.initialize(builder.get_anchor())?;
    service.set_finalized(builder.get_anchor().clone());
    run_jobs(&mut service, &context, Timestamp::ZERO)?;

    let sizes = LogNormalPolicy {
        reveal_mode: Default::default(),
        seed,
        median_bytes: 130_000,
        p99_bytes: 600_000,
        reveal_offset: Duration::ZERO,
    };
    // By then the recent blocks, their snapshots and the retained payloads have reached their full size.
    let recent_epoch_count = get_served_epoch_count(builder.get_anchor()) + 3 * MAX_REPLAY_EPOCHS;
    let warm_up_slots =
        (recent_epoch_count * SLOTS_PER_EPOCH).next_multiple_of(SAMPLE_INTERVAL_SLOTS);
    let (mut anchors, mut first_sample, mut included_bytes) =
        (VecDeque::<Anchor>::new(), None, 0.0);
    for slot in 1..=warm_up_slots + slots {
        let parent_status = if slot % EMPTY_INTERVAL_SLOTS == 1 {
            PayloadStatus::Empty
        } else {
            PayloadStatus::Full
        };
        let payload_bytes = sizes.plan_payload(slot).byte_count;
        let (participation, sync_participation, late_fraction) = (0.98, 0.98, 0.05);
        let options = BlockOptions {
            parent_status,
            payload_bytes,
            participation,
            sync_participation,
            late_fraction,
            ..Default::default()
        };
        let built = builder.build_block(&options)?;
        chain.add_block(&built.block, &built.state)?;
        chain.add_payload(&built.envelope)?;
        if slot > warm_up_slots && slot % EMPTY_INTERVAL_SLOTS != 0 {
            included_bytes += payload_bytes as f64;
        }
        anchors.extend((slot % SLOTS_PER_EPOCH == 0).then(|| built.to_anchor()));
        if let Some(anchor) =
            anchors.pop_front_if(|it| it.checkpoint == built.state.get_finalized_checkpoint())
        {
            chain.add_state(anchor.checkpoint.root, &anchor.state)?;
            chain.finalize(anchor.checkpoint)?;
            service.set_finalized(anchor);
            run_jobs(&mut service, &context, SLOT_DURATION * slot as u32)?;
        }
        anchors.retain(|it| it.checkpoint.epoch > built.state.get_finalized_checkpoint().epoch);
        if slot % SAMPLE_INTERVAL_SLOTS == 0 {
            let ([payloads, others], share) =
                (measure_files(directory.path())?, service.get_progress().share);
            println!(
                "slot {slot}: {:.0} MB of payloads, {:.0} MB of other files, {} of {} segments",
                payloads / 1e6,
                others / 1e6,
                share.stored_segment_count,
                share.segment_count
            );
            if slot == warm_up_slots {
                first_sample = Some([payloads, others]);
            }
        }
    }
    let ([first_payloads, first_others], [payloads, others]) =
        (first_sample.unwrap_or_default(), measure_files(directory.path())?);
    let scale = |byte_count: f64| byte_count / slots as f64 * SLOTS_PER_YEAR / 1e9;
    println!(
        "GB a year: {:.2} of payloads and {:.2} of other files. The chain includes {:.0}, so the mean share has {:.2}",
        scale(payloads - first_payloads),
        scale(others - first_others),
        scale(included_bytes),
        scale(included_bytes) * Share::MIN_DEFAULT.get_fraction(),
    );
    Ok(())
}
