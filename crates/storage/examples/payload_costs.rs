//! Measures the payload store on the file system of the directory in the first argument: the time until a live
//! payload counts, beside one write and fsync, and the time of a first read among a million payloads.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_state::{BlockOptions, ChainBuilder};
use cassowary_storage::{ChainStore, Disk, OsDisk, PayloadStore};
use cassowary_types::Root;

fn print_quantiles(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p90] = [50, 90].map(|percent| times[times.len() * percent / 100]);
    println!("{name}: median {median:.2?}, p90 {p90:.2?}");
}

fn measure_live_payloads(disk: Arc<dyn Disk>, payload_bytes: usize) -> Result<(), Box<dyn Error>> {
    let mut builder = ChainBuilder::new(1, 64);
    let store = ChainStore::open(disk.clone(), builder.get_config())?;
    store.initialize(builder.get_anchor())?;
    let (plain_file, mut times) = (disk.open_file("plain")?, [vec![], vec![], vec![]]);
    for index in 0..200 {
        let built = builder.build_block(&BlockOptions { payload_bytes, ..Default::default() })?;
        let encoding = bytes::Bytes::from(built.envelope.encode());
        let start_time = Instant::now();
        std::hint::black_box(crc32fast::hash(&encoding));
        plain_file.write_at(plain_file.get_length()?, &encoding)?;
        plain_file.sync()?;
        times[0].push(start_time.elapsed());

        store.add_block(&built.block, &built.state)?;
        if index % 2 == 0 {
            store.begin_sync(store.get_last_number());
            store.finish_jobs()?;
        }
        let start_time = Instant::now();
        store.begin_payload(built.header.slot, built.root, encoding)?;
        let jobs = Vec::from_iter(store.take_jobs());
        std::thread::scope(|scope| {
            jobs[1..].iter().for_each(|job| _ = scope.spawn(|| job.run()));
            jobs[0].run();
        });
        store.apply_job_results()?;
        times[1 + index % 2].push(start_time.elapsed());
        assert!(store.has_payload(built.root));
    }
    let names = ["one write and fsync", "after its seal", "without a seal"];
    for (name, times) in names.into_iter().zip(times) {
        print_quantiles(&format!("{payload_bytes} bytes, {name}"), times);
    }
    Ok(())
}

fn measure_cold_reads(disk: Arc<dyn Disk>) -> Result<(), Box<dyn Error>> {
    const PAYLOAD_COUNT: u64 = 1_000_000;
    let mut batch = PayloadStore::new(disk.clone(), Root::ZERO).begin_batch();
    (0..PAYLOAD_COUNT).try_for_each(|slot| batch.put(slot, Root::ZERO, &[1; 100]))?;
    batch.commit()?;
    let (start_time, store) = (Instant::now(), PayloadStore::new(disk, Root::ZERO));
    println!("{} segments listed in {:.2?}", store.list_segments()?.len(), start_time.elapsed());
    let mut times = [vec![], vec![]];
    for slot in (0..PAYLOAD_COUNT).step_by(1024) {
        for times in &mut times {
            let start_time = Instant::now();
            assert!(store.read(slot, Root::ZERO)?.is_some());
            times.push(start_time.elapsed());
        }
    }
    let [first_times, later_times] = times;
    print_quantiles("first read of a segment", first_times);
    print_quantiles("later read", later_times);
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = PathBuf::from(std::env::args().nth(1).ok_or("usage: payload_costs DIRECTORY")?);
    for payload_bytes in [1000, 130_000, 4_000_000] {
        let directory = tempfile::tempdir_in(&path)?;
        measure_live_payloads(Arc::new(OsDisk::open(directory.path())?), payload_bytes)?;
    }
    let directory = tempfile::tempdir_in(&path)?;
    measure_cold_reads(Arc::new(OsDisk::open(directory.path())?))
}
