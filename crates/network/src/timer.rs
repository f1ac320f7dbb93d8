//! A timer that wakes its thread once. Tokio's timer wheel also wakes it at each level that an
//! entry descends, so a timer above 64 ms costs two or three wake-ups.

use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct DeadlineTimer {
    descriptor: AsyncFd<OwnedFd>,
    armed_deadline: Option<Instant>,
}

impl DeadlineTimer {
    /// Must be called inside the runtime that polls the timer.
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = rustix::time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged until it is dropped.
        #[allow(unsafe_code)]
        let descriptor =
            unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, armed_deadline: None })
    }

    /// Is ready once `deadline` has passed. Each call replaces the previous call's deadline.
    pub fn poll_deadline(
        &mut self,
        context: &mut Context<'_>,
        deadline: Instant,
    ) -> Poll<io::Result<()>> {
        loop {
            let delay = deadline.saturating_duration_since(Instant::now());
            if delay == Duration::ZERO {
                return Poll::Ready(Ok(()));
            }
            if self.armed_deadline.replace(deadline) != Some(deadline) {
                let it_value = Timespec::try_from(delay).map_err(io::Error::other)?;
                let setting = Itimerspec { it_interval: Timespec::default(), it_value };
                // This also clears an earlier expiration, so the descriptor is never read.
                let flags = TimerfdTimerFlags::empty();
                rustix::time::timerfd_settime(&self.descriptor, flags, &setting)?;
            }
            ready!(self.descriptor.poll_read_ready(context))?.clear_ready();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn fires_repeatedly_and_only_at_the_last_deadline() {
        let mut timer = DeadlineTimer::new().unwrap();
        for replaced_delay in [Duration::from_secs(3600), Duration::from_millis(1)].repeat(2) {
            let replaced_deadline = Instant::now() + replaced_delay;
            poll_fn(|context| timer.poll_deadline(context, replaced_deadline)).now_or_never();
            let deadline = Instant::now() + Duration::from_millis(5);
            poll_fn(|context| timer.poll_deadline(context, deadline)).await.unwrap();
            assert!(Instant::now() >= deadline);
        }
    }
}
