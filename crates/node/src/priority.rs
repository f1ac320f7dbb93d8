//! Keeps other threads from outranking the head thread and the network.

use rustix::process::getpriority_process;

/// Gives a thread about a tenth of the CPU share of a head-path thread.
pub const BACKGROUND_NICENESS: i32 = 10;
/// About a third. A builder's reveal passes through these threads, so they are not the lowest.
pub const API_NICENESS: i32 = 5;
/// The same. Votes have seconds until the next block, and a reveal comes in the middle of their verification.
pub const VERIFICATION_NICENESS: i32 = 5;
/// Niceness sets only a share: a woken thread still waits for the end of the running one's time slice,
/// unless its own is shorter. See `journal/routes.md`.
const HEAD_SLICE_PERCENT: u64 = 75;

/// Sets the calling thread's niceness, and its time slice to `slice_percent` of the current one. Zero
/// selects the kernel's default. Before Linux 6.12 the slice does not change.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn set_scheduling(priority: i32, slice_percent: u64) {
    // SAFETY: all fields are integers, and the kernel accesses only the stated size.
    let is_set = unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes);
        libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0);
        attributes.sched_nice = priority;
        attributes.sched_runtime = attributes.sched_runtime * slice_percent / 100;
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) == 0
    };
    if !is_set {
        let error = std::io::Error::last_os_error();
        tracing::debug!(%error, "cannot set the priority of a thread");
    }
}

/// Only Linux has a niceness per thread. Elsewhere the call would slow the whole process.
#[cfg(not(target_os = "linux"))]
fn set_scheduling(_: i32, _: u64) {}

/// Lets the calling thread, and those that it starts without a priority hook, preempt the others.
pub fn prioritize_head_threads() {
    set_scheduling(getpriority_process(None).unwrap_or(0), HEAD_SLICE_PERCENT);
}

/// Returns a hook that makes the thread that runs it `niceness` nicer than the calling thread.
pub fn create_priority_hook(niceness: i32) -> impl Fn() + Send + Sync {
    // An absolute value, because a thread inherits the niceness of the pool thread that starts it.
    let priority = getpriority_process(None).unwrap_or(0) + niceness;
    move || set_scheduling(priority, 0)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn hook_lowers_the_priority_of_its_own_thread_only() {
        let read_priority = || getpriority_process(None).unwrap();
        let (initial_priority, hook) = (read_priority(), create_priority_hook(API_NICENESS));
        prioritize_head_threads();
        let thread = std::thread::spawn(move || {
            hook();
            read_priority()
        });
        assert_eq!(thread.join().unwrap(), (initial_priority + API_NICENESS).min(19));
        assert_eq!(read_priority(), initial_priority);
    }
}
