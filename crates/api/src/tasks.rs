//! Limits on the work that requests do on blocking threads.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ApiResult};
use crate::limits::{MAX_WAITING_REQUEST_COUNT, QUEUE_TIMEOUT};

/// Starts a limited number of tasks at a time, in arrival order.
pub(crate) struct TaskQueue {
    name: &'static str,
    task_permits: Arc<Semaphore>,
    queue_entries: Semaphore,
}

impl TaskQueue {
    pub fn new(name: &'static str, max_task_count: usize) -> Self {
        let queue_entries = Semaphore::new(MAX_WAITING_REQUEST_COUNT);
        Self { name, task_permits: Arc::new(Semaphore::new(max_task_count)), queue_entries }
    }

    /// Waits up to `QUEUE_TIMEOUT` for the right to run a task.
    pub async fn reserve_task(&self) -> ApiResult<OwnedSemaphorePermit> {
        let _entry = self.queue_entries.try_acquire().map_err(|_| ApiError::Busy(self.name))?;
        let permit = Arc::clone(&self.task_permits).acquire_owned();
        let permit = tokio::time::timeout(QUEUE_TIMEOUT, permit).await;
        permit.ok().and_then(Result::ok).ok_or(ApiError::Busy(self.name))
    }
}

/// Runs `task` on a blocking thread, which holds `guard` even if the client disconnects.
pub(crate) async fn run_blocking<T: Send + 'static, Guard: Send + 'static>(
    guard: Guard,
    task: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<(T, Guard)> {
    let result = tokio::task::spawn_blocking(move || (task(), guard)).await;
    result.map_err(|error| ApiError::Internal(error.to_string()))
}
