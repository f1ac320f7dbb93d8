//! Makes the system's allocator return free pages while the process is over its memory budget.
//!
//! glibc keeps freed pages in the arena of the thread that allocated them, so under a flood each thread
//! keeps its own peak. See `journal/bounds.md`.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use cassowary_types::memory::is_over_budget;

/// Above nearly all payloads and history chunks, which would otherwise fault their pages in.
const MMAP_THRESHOLD_BYTES: usize = 1024 * 1024;
/// A smaller block has too few whole pages to pay for a system call.
const MIN_RELEASED_BYTES: usize = 16 * 1024;
/// The process is measured each time that this many bytes of such blocks have been freed.
const MEASUREMENT_INTERVAL_BYTES: usize = 1024 * 1024;

/// Makes glibc return large buffers to the system. By default, freeing one raises both thresholds to
/// its size, and each thread's arena then keeps up to twice that much.
pub fn configure_allocator() {
    // SAFETY: `mallopt` takes no pointer. A concurrent allocation is valid with either threshold.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES as i32);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * MMAP_THRESHOLD_BYTES as i32);
    }
}

/// The system's allocator. Over the budget, it returns a block's pages as the block is freed.
pub struct BudgetAllocator;

#[inline]
fn should_release(byte_count: usize) -> bool {
    static FREED_BYTES: AtomicUsize = AtomicUsize::new(0);
    static IS_OVER_BUDGET: AtomicBool = AtomicBool::new(false);
    if byte_count < MIN_RELEASED_BYTES {
        return false;
    }
    let unmeasured_bytes =
        FREED_BYTES.fetch_add(byte_count, Ordering::Relaxed) % MEASUREMENT_INTERVAL_BYTES;
    if unmeasured_bytes + byte_count >= MEASUREMENT_INTERVAL_BYTES {
        IS_OVER_BUDGET.store(is_over_budget(), Ordering::Relaxed);
    }
    IS_OVER_BUDGET.load(Ordering::Relaxed)
}

/// Discards the pages that lie wholly within a block.
///
/// # Safety
/// The caller must own the `byte_count` bytes at `block`, and no longer need their values.
unsafe fn release_pages(block: *mut u8, byte_count: usize) {
    // SAFETY: `sysconf` takes no pointer and does not allocate.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let offset = block.align_offset(page_bytes);
    if let length @ 1.. = byte_count.saturating_sub(offset) / page_bytes * page_bytes {
        // SAFETY: the range lies within the block, in which the allocator stores nothing before it is freed.
        unsafe { libc::madvise(block.add(offset).cast(), length, libc::MADV_DONTNEED) };
    }
}

// SAFETY: `System` allocates and frees every block, and pages are released only from a block that is being freed.
unsafe impl GlobalAlloc for BudgetAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if should_release(layout.size()) {
            unsafe { release_pages(block, layout.size()) };
        }
        unsafe { System.dealloc(block, layout) }
    }

    /// Moves a growing block itself, so that the old one passes through `dealloc`. The largest ones are
    /// remapped without a copy instead.
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        unsafe {
            if layout.size() >= new_size.min(MMAP_THRESHOLD_BYTES) || !should_release(layout.size())
            {
                return System.realloc(block, layout, new_size);
            }
            let new_block =
                System.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, layout.size());
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_pages_of_a_block_are_released() {
        let page_bytes = rustix::param::page_size();
        let mut bytes = vec![1_u8; 6 * page_bytes];
        let offset = bytes.as_ptr().align_offset(page_bytes);
        let block = &mut bytes[offset + 1..offset + 4 * page_bytes - 1];
        unsafe { release_pages(block.as_mut_ptr(), block.len()) };
        let released_indices = (0..bytes.len()).filter(|index| bytes[*index] == 0);
        assert!(released_indices.eq(offset + page_bytes..offset + 3 * page_bytes));
    }
}
