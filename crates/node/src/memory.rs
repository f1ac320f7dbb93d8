//! Configures the allocator, and measures the process for the budget of `cassowary_types::memory`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use cassowary_protocol::signer::KeyList;
use cassowary_types::memory::{
    compute_memory_limit, get_key_derivation_bytes, install_memory_budget,
};

/// Above nearly all payloads and history chunks, which would otherwise fault their pages in.
const MMAP_THRESHOLD_BYTES: i32 = 1024 * 1024;
/// Above the budget, page faults cost less than the free pages that each thread's arena keeps.
const OVER_BUDGET_MMAP_THRESHOLD_BYTES: i32 = 64 * 1024;
/// The distance from the budget, above which pools shrink to their guarantees, to the limit. It is for those
/// guarantees, and for the copies of a payload that is being imported.
const HEADROOM_BYTES: isize = 96 * 1024 * 1024;
/// The heap is trimmed when the process has grown by this fraction of its remaining headroom.
const TRIM_HEADROOM_DIVISOR: isize = 8;
const MIN_TRIM_GROWTH_BYTES: isize = 4 * 1024 * 1024;
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// Near the budget, the next measurement is due when this growth, that of forward sync, would reach it.
const MAX_GROWTH_BYTES_PER_SECOND: f64 = 100e6;
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
const OVER_BUDGET_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(20);

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(compute_memory_limit(0, 0));
static IS_TRIM_REQUESTED: AtomicBool = AtomicBool::new(false);

/// Makes glibc return large buffers to the system. By default, freeing one raises both thresholds to
/// its size, and each thread's arena then keeps up to twice that much.
pub fn configure_allocator() {
    set_mmap_threshold(MMAP_THRESHOLD_BYTES);
}

/// The opposite of `configure_allocator`, for a process that copies each payload several times and has no
/// memory budget. Without it, page faults take half of that time (journal/engine.md).
pub fn retain_large_buffers() {
    set_mmap_threshold(32 * 1024 * 1024);
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[allow(unsafe_code)]
fn set_mmap_threshold(byte_count: i32) {
    // SAFETY: `mallopt` takes no pointer. A concurrent allocation is valid with either threshold.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, byte_count);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * byte_count);
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn set_mmap_threshold(_: i32) {}

#[allow(unsafe_code)]
fn trim_heap() {
    // SAFETY: `malloc_trim` takes no pointer and is thread-safe.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Returns free heap pages to the system on request, and while the process is over its budget. glibc keeps them in
/// the arena of the thread that allocated them, so the peaks of all threads would add up. A trim
/// briefly locks every arena, also the head thread's, so it is frequent only near the limit.
fn trim_heap_after_growth(statm: &File) {
    // The most free bytes since the last trim.
    let mut max_free_bytes = 0;
    loop {
        if IS_TRIM_REQUESTED.swap(false, Ordering::Relaxed) {
            trim_heap();
        }
        let free_bytes = read_free_bytes(statm);
        max_free_bytes = max_free_bytes.max(free_bytes);
        if free_bytes >= 0 {
            let interval = Duration::from_secs_f64(free_bytes as f64 / MAX_GROWTH_BYTES_PER_SECOND);
            std::thread::sleep(interval.clamp(MIN_MEASUREMENT_INTERVAL, MEASUREMENT_INTERVAL));
            continue;
        }
        let max_growth_bytes = (HEADROOM_BYTES + free_bytes) / TRIM_HEADROOM_DIVISOR;
        if max_free_bytes - free_bytes >= max_growth_bytes.max(MIN_TRIM_GROWTH_BYTES) {
            trim_heap();
            max_free_bytes = read_free_bytes(statm).max(free_bytes);
        }
        std::thread::sleep(OVER_BUDGET_MEASUREMENT_INTERVAL);
    }
}

fn read_free_bytes(statm: &File) -> isize {
    static IS_OVER_BUDGET: AtomicBool = AtomicBool::new(false);
    let budget_bytes = LIMIT_BYTES.load(Ordering::Relaxed) - HEADROOM_BYTES as usize;
    let free_bytes =
        budget_bytes as isize - read_resident_bytes(statm).unwrap_or(budget_bytes) as isize;
    match (IS_OVER_BUDGET.swap(free_bytes < 0, Ordering::Relaxed), free_bytes < 0) {
        (false, true) => set_mmap_threshold(OVER_BUDGET_MMAP_THRESHOLD_BYTES),
        (true, false) => set_mmap_threshold(MMAP_THRESHOLD_BYTES),
        _ => {}
    }
    free_bytes
}

fn read_resident_bytes(statm: &File) -> Option<usize> {
    let mut buffer = [0; 128];
    let length = statm.read_at(&mut buffer, 0).ok()?;
    let page_count = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?;
    Some(page_count.parse::<usize>().ok()? * rustix::param::page_size())
}

/// Adapts the budget to a registry of `validator_count` keys. `key_list` raises only the reported limit, since
/// most of a key's part is for transients, and pools must not fill it.
pub fn resize_memory_budget(validator_count: usize, key_list: &KeyList) {
    // The limit bounds the process's peak, so removed keys still count.
    static MAX_KEY_COUNT: AtomicUsize = AtomicUsize::new(0);
    let key_count = key_list.indices.len() + key_list.pending_keys.len();
    let key_count = MAX_KEY_COUNT.fetch_max(key_count, Ordering::Relaxed).max(key_count);
    LIMIT_BYTES.store(compute_memory_limit(validator_count, 0), Ordering::Relaxed);
    let limit_bytes = compute_memory_limit(validator_count, key_count) + get_key_derivation_bytes();
    metrics::gauge!("cassowary_memory_limit_bytes").set(limit_bytes as f64);
}

/// Returns the heap's free pages to the system within `MEASUREMENT_INTERVAL`.
pub fn request_heap_trim() {
    IS_TRIM_REQUESTED.store(true, Ordering::Relaxed);
}

/// Further calls in a process only resize the budget.
pub fn start_memory_budget(validator_count: usize, key_list: &KeyList) {
    static TRIM_THREAD: Once = Once::new();
    resize_memory_budget(validator_count, key_list);
    match File::open("/proc/self/statm") {
        Ok(statm) => {
            let statm = Arc::new(statm);
            let pool_statm = Arc::clone(&statm);
            install_memory_budget(move || read_free_bytes(&pool_statm));
            TRIM_THREAD.call_once(|| {
                std::thread::spawn(move || trim_heap_after_growth(&statm));
            });
        }
        Err(error) => {
            tracing::warn!(%error, "cannot open /proc/self/statm, so memory limits apply only separately")
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn resident_size_counts_written_pages_only() {
        const WRITTEN_BYTES: usize = 32 << 20;
        const UNWRITTEN_BYTES: usize = 1 << 30;
        let statm = File::open("/proc/self/statm").unwrap();
        read_resident_bytes(&statm).unwrap();
        let _buffers = std::hint::black_box([vec![1u8; WRITTEN_BYTES], vec![0; UNWRITTEN_BYTES]]);
        assert!((WRITTEN_BYTES..UNWRITTEN_BYTES).contains(&read_resident_bytes(&statm).unwrap()));
    }
}
