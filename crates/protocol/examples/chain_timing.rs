//! Times the chain on a real disk at 300,000 validators, without networking or gossip votes.
//!
//! `chain_timing generate DIRECTORY BLOCK_COUNT PARTICIPATION PAYLOAD_BYTES` writes the input, and
//! `chain_timing follow DIRECTORY` imports it. They are separate so that the memory is the chain's.
//! `chain_timing restart DIRECTORY` only opens the input, as a restarted node does.
//! `chain_timing stall DIRECTORY BLOCK_COUNT VALIDATOR_COUNT ORPHAN_INTERVAL` writes an input without
//! finality, in which 1% of the payloads are withheld and 3% late.
//! `chain_timing extend DIRECTORY BLOCK_COUNT ORPHAN_INTERVAL` adds blocks to that input as a current node does, with
//! its disk jobs on other threads, and `chain_timing finalize DIRECTORY` restores its finality.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_protocol::chain::limits::{MAX_STALLED_RUN_BLOCKS, STORED_STATE_INTERVAL};
use cassowary_protocol::chain::{Chain, ImportOutcome, SyncMode};
use cassowary_state::{BlockOptions, BuiltBlock, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, OsDisk};
use cassowary_types::{NetworkConfig, PayloadStatus, Root};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const EVICTION_BYTES: usize = 64 * 1024 * 1024;

fn open_store(path: &Path, config: &NetworkConfig) -> Result<ChainStore> {
    Ok(ChainStore::open(Arc::new(OsDisk::open(path)?), config)?)
}

fn create_builder(validator_count: usize) -> ChainBuilder {
    let genesis =
        GenesisOptions { validator_count, has_uneven_balances: true, ..Default::default() };
    ChainBuilder::with_options(&genesis)
}

fn create_input(directory: &Path, validator_count: usize) -> Result<(ChainBuilder, ChainStore)> {
    let builder = create_builder(validator_count);
    let store = open_store(&directory.join("input"), builder.get_config())?;
    builder.get_config().save(&directory.join("network.toml"))?;
    store.initialize(builder.get_anchor())?;
    Ok((builder, store))
}

/// Returns the next block of a chain without finality, after an orphan of its slot if one is due.
fn build_stalled_blocks(
    builder: &mut ChainBuilder,
    orphan_interval: usize,
) -> Result<(Option<BuiltBlock>, BuiltBlock)> {
    let index = builder.get_state().get_slot() as usize + 1;
    // The leak ends with a few validators holding all weight, and finality needs adjacent epochs.
    let participation = if builder.get_state().get_epoch().is_multiple_of(5) { 0.3 } else { 0.0 };
    let parent_status =
        if index.is_multiple_of(25) { PayloadStatus::Empty } else { PayloadStatus::Full };
    let options =
        BlockOptions { participation, payload_bytes: 100, parent_status, ..Default::default() };
    let orphan_options =
        BlockOptions { participation: 0.0, graffiti: Root::repeat_byte(1), ..options.clone() };
    let orphan =
        index.is_multiple_of(orphan_interval).then(|| builder.clone().build_block(&orphan_options));
    Ok((orphan.transpose()?, builder.build_block(&options)?))
}

fn is_payload_withheld(built: &BuiltBlock) -> bool {
    built.header.slot % 100 == 99
}

fn generate_stall(
    directory: &Path,
    [block_count, validator_count, orphan_interval]: [usize; 3],
) -> Result<()> {
    let (mut builder, store) = create_input(directory, validator_count)?;
    let mut payloads = Vec::new();
    for index in 1..=block_count {
        let (orphan, built) = build_stalled_blocks(&mut builder, orphan_interval)?;
        for built in orphan.iter().chain([&built]) {
            store.add_block(&built.block, &built.state)?;
        }
        if !is_payload_withheld(&built) {
            payloads.push((built.header.slot, built.root, built.envelope.encode()));
        }
        // Half as many states as a node stores, to save disk space.
        if index % MAX_STALLED_RUN_BLOCKS == 0 || index == block_count {
            for (slot, root, encoding) in payloads.drain(..) {
                store.begin_payload(slot, root, encoding.into())?;
            }
            store.add_state(built.root, &built.state)?;
            store.begin_rotation();
            store.finish_jobs()?;
        }
    }
    Ok(())
}

fn generate(directory: &Path, block_count: usize, options: &BlockOptions) -> Result<()> {
    let (mut builder, store) = create_input(directory, 300_000)?;
    for _ in 0..block_count {
        let built = builder.build_block(options)?;
        store.add_block(&built.block, &built.state)?;
        store.add_payload(&built.envelope)?;
        if built.header.slot.is_multiple_of(STORED_STATE_INTERVAL) {
            store.add_state(built.root, &built.state)?;
        }
    }
    Ok(())
}

/// Leaves the CPU caches as other processes on the core do between two slots.
fn evict_caches(buffer: &mut [u8]) {
    buffer.iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
    std::hint::black_box(buffer);
}

fn print_memory(field_name: &str) -> Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with(field_name)).for_each(|line| println!("{line}"));
    Ok(())
}

fn restart(directory: &Path) -> Result<()> {
    let config = NetworkConfig::load(&directory.join("network.toml"))?;
    let start = Instant::now();
    let store = open_store(&directory.join("input"), &config)?;
    let store_duration = start.elapsed();
    let mut chain = Chain::open(config.clone(), store)?;
    println!("restart: {:.2?}, of which the store {store_duration:.2?}", start.elapsed());
    let start = Instant::now();
    chain.precompute(chain.get_head().slot + 1)?;
    println!("first precompute, with any summary: {:.2?}", start.elapsed());
    println!("{:?}", chain.get_fork_choice().get_statistics());
    println!("head {:?}, view digest {}", chain.get_head(), chain.get_snapshot().view_digest);
    print_memory("VmHWM")
}

fn print_samples(samples: BTreeMap<&str, Vec<Duration>>) {
    for (name, mut times) in samples {
        times.sort();
        let get_percentile = |percent: usize| times[(times.len() - 1) * percent / 100];
        let [p50, p99, max] = [50, 99, 100].map(get_percentile);
        println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
    }
}

fn open_stalled_chain(directory: &Path) -> Result<(Chain, ChainBuilder)> {
    let config = NetworkConfig::load(&directory.join("network.toml"))?;
    let mut chain = Chain::open(config.clone(), open_store(&directory.join("input"), &config)?)?;
    chain.set_sync_mode(SyncMode::Background { floor_epoch: u64::MAX });
    let is_tip = |(_, root): &(_, Root)| chain.is_connected(*root) && chain.has_payload(*root);
    let tip = chain.get_leaves(1000).into_iter().find(is_tip);
    let state = chain.get_state(tip.map_or(chain.get_head().root, |(_, root)| root), 0)?;
    Ok((chain, create_builder(state.get_validator_count()).fork_at(state)))
}

/// Stands for the rest of a slot, which lasts only until the payload of `root` is durable. Returns the
/// longest head update.
fn run_jobs_until_stored(chain: &mut Chain, root: Root) -> Result<Duration> {
    let mut max_duration = Duration::ZERO;
    while chain.is_payload_unsynced(root) {
        chain.get_store().take_jobs().for_each(|job| _ = std::thread::spawn(move || job.run()));
        let start = Instant::now();
        chain.update_head()?;
        max_duration = max_duration.max(start.elapsed());
    }
    Ok(max_duration)
}

fn extend_stall(directory: &Path, block_count: usize, orphan_interval: usize) -> Result<()> {
    let (mut chain, mut builder) = open_stalled_chain(directory)?;
    for _ in 0..10 {
        let mut samples = BTreeMap::<&str, Vec<Duration>>::new();
        let mut record =
            |name, start: Instant| samples.entry(name).or_default().push(start.elapsed());
        for _ in 0..block_count / 10 {
            let (orphan, built) = build_stalled_blocks(&mut builder, orphan_interval)?;
            let start = Instant::now();
            chain.precompute(built.header.slot)?;
            record("precompute", start);
            for built in orphan.iter().chain([&built]) {
                let start = Instant::now();
                chain.import_block(built.block.clone(), built.header.slot, true)?;
                chain.update_head()?;
                record("block to head", start);
            }
            if !is_payload_withheld(&built) {
                chain.import_payload(&built.envelope)?;
            }
            run_jobs_until_stored(&mut chain, built.root)?;
        }
        println!("slot {}: {:?}", chain.get_head().slot, chain.get_fork_choice().get_statistics());
        print_samples(samples);
        print_memory("VmRSS")?;
    }
    Ok(chain.get_store().finish_jobs()?)
}

/// Adds blocks with all votes to an input of `generate_stall` until it finalizes.
fn end_stall(directory: &Path) -> Result<()> {
    let (mut chain, mut builder) = open_stalled_chain(directory)?;
    let finalized = chain.get_finalized();
    let mut times = Vec::new();
    while chain.get_finalized() == finalized {
        let built = builder.build_block(&BlockOptions::default())?;
        let start = Instant::now();
        chain.import_block(built.block, built.header.slot, true)?;
        chain.update_head()?;
        times.push(start.elapsed());
        chain.import_payload(&built.envelope)?;
        times.push(run_jobs_until_stored(&mut chain, built.root)?);
    }
    print_samples([("import or head update", times)].into());
    print_memory("VmHWM")
}

fn follow(directory: &Path) -> Result<()> {
    let config = NetworkConfig::load(&directory.join("network.toml"))?;
    let input = open_store(&directory.join("input"), &config)?;
    let node_path = directory.join("node");
    let store = open_store(&node_path, &config)?;
    store.initialize(&input.load_anchor()?.ok_or("the input has no anchor")?)?;
    let mut chain = Chain::open(config.clone(), store.clone())?;

    let mut eviction_buffer = vec![0; EVICTION_BYTES];
    let mut samples = BTreeMap::<&str, Vec<Duration>>::new();
    let mut record = |name, start: Instant| samples.entry(name).or_default().push(start.elapsed());
    for root in input.get_unfinalized_roots() {
        let block = input.read_required_record(root)?.block;
        let envelope = input.read_payload(root)?.ok_or("the input lacks a payload")?;
        let slot = block.message.slot;
        let start = Instant::now();
        chain.precompute(slot)?;
        record("precompute", start);
        evict_caches(&mut eviction_buffer);
        let start = Instant::now();
        chain.import_block(block, slot, false)?;
        chain.update_head()?;
        record(if slot % 32 == 0 { "first block of an epoch" } else { "block to head" }, start);
        assert_eq!(chain.get_head().root, root);
        let start = Instant::now();
        assert_eq!(chain.import_payload(&envelope)?, ImportOutcome::Imported);
        chain.update_head()?;
        record("payload to stored", start);
        store.prune_archived(slot);
    }
    print_samples(samples);
    drop(eviction_buffer);
    print_memory("VmRSS")?;

    let head = chain.get_head();
    drop((chain, store, input));
    let start = Instant::now();
    let chain = Chain::open(config.clone(), open_store(&node_path, &config)?)?;
    println!("restart: {:.2?}, finalized epoch {}", start.elapsed(), chain.get_finalized().epoch);
    assert_eq!(chain.get_head(), head);
    Ok(std::fs::remove_dir_all(node_path)?)
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["generate", directory, block_count, participation, payload_bytes] => {
            let options = BlockOptions {
                participation: participation.parse()?,
                payload_bytes: payload_bytes.parse()?,
                late_fraction: 0.05,
                ..Default::default()
            };
            generate(directory.as_ref(), block_count.parse()?, &options)
        }
        ["stall", directory, block_count, validator_count, orphan_interval] => {
            let counts = [block_count.parse()?, validator_count.parse()?, orphan_interval.parse()?];
            generate_stall(directory.as_ref(), counts)
        }
        ["extend", directory, block_count, orphan_interval] => {
            extend_stall(directory.as_ref(), block_count.parse()?, orphan_interval.parse()?)
        }
        ["finalize", directory] => end_stall(directory.as_ref()),
        ["follow", directory] => follow(directory.as_ref()),
        ["restart", directory] => restart(directory.as_ref()),
        _ => Err("expected `generate DIRECTORY BLOCK_COUNT PARTICIPATION PAYLOAD_BYTES`, \
            `stall DIRECTORY BLOCK_COUNT VALIDATOR_COUNT ORPHAN_INTERVAL`, \
            `extend DIRECTORY BLOCK_COUNT ORPHAN_INTERVAL` \
            or `follow|restart|finalize DIRECTORY`"
            .into()),
    }
}
