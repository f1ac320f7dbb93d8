//! One wake-up for a batch of channel messages.
//!
//! A channel wakes its receiver at the first message. If both threads share a core, the kernel may
//! run the receiver at once, which handles that message and sleeps again: two context switches for
//! each message of the batch.

use std::cell::RefCell;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;

thread_local! {
    /// The receivers to wake at the end of the outermost `defer_wakeups`. `None` outside of it.
    static DEFERRED_WAKERS: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

/// Runs `send`, which must not block, and only then wakes the `DeferrableWaker`s that it triggered.
pub fn defer_wakeups<Output>(send: impl FnOnce() -> Output) -> Output {
    if DEFERRED_WAKERS.with_borrow(Option::is_some) {
        return send();
    }
    DEFERRED_WAKERS.set(Some(Vec::new()));
    let output = send();
    DEFERRED_WAKERS.take().into_iter().flatten().for_each(Waker::wake);
    output
}

#[derive(Default)]
struct TaskWaker(AtomicWaker);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        let mut waker = self.0.take();
        // The variable is gone if a channel is dropped while its thread exits.
        _ = DEFERRED_WAKERS.try_with(|wakers| {
            wakers.borrow_mut().iter_mut().for_each(|wakers| wakers.extend(waker.take()));
        });
        waker.into_iter().for_each(Waker::wake);
    }
}

/// The waker of one task's receivers.
pub struct DeferrableWaker {
    task: Arc<TaskWaker>,
    waker: Waker,
}

impl Default for DeferrableWaker {
    fn default() -> Self {
        let task = Arc::<TaskWaker>::default();
        Self { waker: task.clone().into(), task }
    }
}

impl DeferrableWaker {
    /// Returns a context that wakes the task of `context`, and obeys `defer_wakeups`.
    pub fn wrap_context(&self, context: &Context<'_>) -> Context<'_> {
        self.task.0.register(context.waker());
        Context::from_waker(&self.waker)
    }
}

/// Runs `future`, which forwards between channels, with one wake-up per batch on both sides.
pub async fn forward_in_batches<Output>(future: impl Future<Output = Output>) -> Output {
    let (mut future, waker) = (std::pin::pin!(future), DeferrableWaker::default());
    std::future::poll_fn(|context| {
        defer_wakeups(|| future.as_mut().poll(&mut waker.wrap_context(context)))
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[derive(Default)]
    struct WakeCounter(AtomicUsize);

    impl Wake for WakeCounter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Ordering::Relaxed);
        }
    }

    #[test]
    fn receiver_wakes_after_the_outermost_batch_and_otherwise_at_once() {
        let (counter, waker) = (Arc::<WakeCounter>::default(), DeferrableWaker::default());
        let task_waker = Waker::from(counter.clone());
        let context = Context::from_waker(&task_waker);
        let get_wake_count = || counter.0.load(Ordering::Relaxed);
        let (sender, mut receiver) = tokio::sync::mpsc::channel(4);
        assert!(receiver.poll_recv(&mut waker.wrap_context(&context)).is_pending());
        defer_wakeups(|| {
            defer_wakeups(|| sender.try_send(())).unwrap();
            sender.try_send(()).unwrap();
            assert_eq!(get_wake_count(), 0);
        });
        assert_eq!(get_wake_count(), 1);

        while receiver.poll_recv(&mut waker.wrap_context(&context)).is_ready() {}
        sender.try_send(()).unwrap();
        assert_eq!(get_wake_count(), 2);
    }
}
