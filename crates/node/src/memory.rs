//! Measures the process for the budget of `cassowary_types::memory`.

use std::fs::File;
use std::os::unix::fs::FileExt;

use cassowary_types::memory::install_memory_budget;

/// Above this resident size, pools shrink to their guarantees. The rest of 256 MiB is for those, and
/// for the copies of a payload that is being imported.
const BUDGET_BYTES: usize = 160 * 1024 * 1024;
/// The validators that `BUDGET_BYTES` covers.
const INCLUDED_VALIDATOR_COUNT: usize = 300_000;
/// A further validator's key, its latest vote, and its part of the states that a node always holds.
const VALIDATOR_BYTES: usize = 192;

fn read_resident_bytes(statm: &File) -> Option<usize> {
    let mut buffer = [0; 128];
    let length = statm.read_at(&mut buffer, 0).ok()?;
    let page_count = str::from_utf8(&buffer[..length]).ok()?.split(' ').nth(1)?;
    Some(page_count.parse::<usize>().ok()? * rustix::param::page_size())
}

pub fn start_memory_budget(validator_count: usize) {
    let budget_bytes =
        BUDGET_BYTES + validator_count.saturating_sub(INCLUDED_VALIDATOR_COUNT) * VALIDATOR_BYTES;
    match File::open("/proc/self/statm") {
        Ok(statm) => install_memory_budget(move || {
            budget_bytes as isize - read_resident_bytes(&statm).unwrap_or(budget_bytes) as isize
        }),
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
