//! Lets a burst of streamed downloads wait in order for memory.

use std::pin::pin;
use std::task::Poll;

use tokio::sync::Semaphore;

use crate::error::{ApiError, ApiResult};
use crate::limits::{MAX_WAITING_DOWNLOAD_COUNT, RESERVED_WAITING_DOWNLOAD_COUNT};
use crate::tasks::TaskQueue;

const QUEUE_NAME: &str = "download starts";

pub(crate) struct DownloadQueues {
    /// One for each binary logarithm of a length.
    queues: [TaskQueue; usize::BITS as usize],
    waiter_permits: Semaphore,
    /// For each queue. Only a waiter with one of these may take a reserved permit.
    share_permits: [Semaphore; usize::BITS as usize],
}

impl DownloadQueues {
    pub fn new() -> Self {
        Self {
            queues: std::array::from_fn(|_| TaskQueue::new(QUEUE_NAME, 1)),
            waiter_permits: Semaphore::new(MAX_WAITING_DOWNLOAD_COUNT),
            share_permits: std::array::from_fn(|_| Semaphore::new(MAX_WAITING_DOWNLOAD_COUNT / 4)),
        }
    }

    /// Waits for the turn of a response of `length` bytes, which lasts until the result is dropped.
    pub async fn reserve_start(&self, length: usize) -> ApiResult<impl Send> {
        let size_class = length.max(1).ilog2() as usize;
        let mut reservation = pin!(self.queues[size_class].reserve_task::<Self>());
        if let Poll::Ready(result) = futures::poll!(&mut reservation) {
            return result;
        }
        let share_permit = self.share_permits[size_class].try_acquire();
        if share_permit.is_err()
            && self.waiter_permits.available_permits() <= RESERVED_WAITING_DOWNLOAD_COUNT
        {
            return Err(ApiError::Busy(QUEUE_NAME));
        }
        let _permit = self.waiter_permits.try_acquire().map_err(|_| ApiError::Busy(QUEUE_NAME))?;
        reservation.await
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::unconstrained;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn size_classes_share_one_limit_of_waiting_downloads() {
        let (queues, mut started, mut waiting) = (DownloadQueues::new(), Vec::new(), Vec::new());
        for index in 0..1200 {
            let mut start = Box::pin(unconstrained(queues.reserve_start(1 << (19 + index % 4))));
            match futures::poll!(&mut start) {
                Poll::Ready(result) => started.extend(result.ok()),
                Poll::Pending => waiting.push(start),
            }
        }
        assert_eq!((started.len(), waiting.len()), (4, MAX_WAITING_DOWNLOAD_COUNT));
        assert!(queues.reserve_start(1 << 23).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn full_queues_of_other_size_classes_leave_entries_to_an_idle_one() {
        for class_count in 1..=3 {
            let (queues, mut starts) = (DownloadQueues::new(), Vec::new());
            let flood_lengths = (0..1200).map(|index| 1 << (20 + index % class_count));
            for length in flood_lengths.chain([400_000; 32]) {
                let mut start = Box::pin(unconstrained(queues.reserve_start(length)));
                let result = futures::poll!(&mut start);
                assert!(length != 400_000 || !matches!(result, Poll::Ready(Err(_))));
                starts.push((start, result));
            }
        }
    }
}
