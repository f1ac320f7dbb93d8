//! Returns the heap pages of finished requests to the system.
//!
//! glibc keeps freed pages in the arena of the thread that allocated them. Under a flood each of the
//! API's threads would keep its own peak, and together twice the budget. See `journal/api.md`.

use cassowary_types::memory::is_over_budget;

use crate::limits::HEAP_TRIM_INTERVAL;
use crate::memory::MemoryBudget;

/// Trims after each interval with many concurrent requests if the process is over its budget, and
/// never otherwise: it briefly locks every arena, also the head thread's.
pub(crate) async fn trim_heap_after_floods(memory: &MemoryBudget) {
    loop {
        // An idle node must not pay for the timer's wake-ups.
        memory.wait_for_flood().await;
        tokio::time::sleep(HEAP_TRIM_INTERVAL).await;
        memory.take_peak_request_count();
        if is_over_budget() {
            trim_heap();
        }
    }
}

fn trim_heap() {
    // SAFETY: `malloc_trim` takes no pointer and is thread-safe.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[allow(unsafe_code)]
    unsafe {
        libc::malloc_trim(0);
    }
}
