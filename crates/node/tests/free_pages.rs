//! Measures the whole process, so this file has only one test.
#![cfg(all(target_os = "linux", target_env = "gnu"))]
#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::hint::black_box;
use std::time::{Duration, Instant};

const LIMIT_MIB: usize = 256;
const BURST_BYTES: usize = 96 << 20;
const TRIM_TIMEOUT: Duration = Duration::from_secs(20);

fn read_resident_mib() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    let page_count: usize = statm.split(' ').nth(1).unwrap().parse().unwrap();
    (page_count * rustix::param::page_size()) >> 20
}

/// Writes `BURST_BYTES` in small buffers, and frees all but the returned ones, which fragment the heap.
fn allocate_burst() -> Vec<Vec<u8>> {
    const BUFFER_BYTES: usize = 16 << 10;
    let buffers = black_box(vec![vec![1; BUFFER_BYTES]; BURST_BYTES / BUFFER_BYTES]);
    buffers.into_iter().step_by(64).collect()
}

#[test]
fn free_pages_of_several_threads_do_not_add_up_beyond_the_limit() {
    cassowary_node::configure_allocator();
    cassowary_node::start_memory_budget(0, &Default::default());
    let (sender, finished_bursts) = std::sync::mpsc::channel();
    let mut retained_buffers = Vec::new();
    for _ in 0..5 {
        let sender = sender.clone();
        std::thread::spawn(move || {
            sender.send(allocate_burst()).unwrap();
            // The arena of a thread that exits would go to the next one.
            loop {
                std::thread::park();
            }
        });
        retained_buffers.push(finished_bursts.recv().unwrap());
        let start_time = Instant::now();
        while let resident_mib @ LIMIT_MIB.. = read_resident_mib() {
            assert!(start_time.elapsed() < TRIM_TIMEOUT, "{resident_mib} MiB stay resident");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
