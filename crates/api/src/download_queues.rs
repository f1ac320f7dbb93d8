//! Lets a burst of streamed downloads wait in order for memory.

use std::pin::pin;
use std::task::Poll;

use tokio::sync::Semaphore;

use crate::error::{ApiError, ApiResult};
use crate::limits::MAX_WAITING_DOWNLOAD_COUNT;
use crate::tasks::TaskQueue;

const QUEUE_NAME: &str = "download starts";

pub(crate) struct DownloadQueues {
    /// One for each binary logarithm of a length.
    queues: [TaskQueue; usize::BITS as usize],
    waiter_permits: Semaphore,
}

impl DownloadQueues {
    pub fn new() -> Self {
        Self {
            queues: std::array::from_fn(|_| TaskQueue::new(QUEUE_NAME, 1)),
            waiter_permits: Semaphore::new(MAX_WAITING_DOWNLOAD_COUNT),
        }
    }

    /// Waits for the turn of a response of `length` bytes, which lasts until the result is dropped.
    pub async fn reserve_start(&self, length: usize) -> ApiResult<impl Send> {
        let queue = &self.queues[length.max(1).ilog2() as usize];
        let mut reservation = pin!(queue.reserve_task::<Self>());
        if let Poll::Ready(result) = futures::poll!(&mut reservation) {
            return result;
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
}
