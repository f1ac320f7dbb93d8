//! Limits on the work that requests do on blocking threads.

use std::any::TypeId;
use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ApiResult};
use crate::limits::{MAX_DISK_TASK_COUNT, MAX_WAITING_REQUEST_COUNT, QUEUE_TIMEOUT};

/// Starts a limited number of tasks at a time. Routes take turns, and each has its own limit of
/// waiting requests, so a flood of one route delays another by at most `max_route_task_count` tasks.
pub(crate) struct TaskQueue {
    name: &'static str,
    task_permits: Arc<Semaphore>,
    max_route_task_count: usize,
    routes: Mutex<HashMap<TypeId, Arc<RouteQueue>>>,
}

struct RouteQueue {
    /// Held by the route's tasks, and by its requests that wait for `TaskQueue::task_permits`.
    task_permits: Arc<Semaphore>,
    queue_entries: Semaphore,
}

impl TaskQueue {
    /// If `max_task_count` exceeds 1, no route runs all of the tasks.
    pub fn new(name: &'static str, max_task_count: usize) -> Self {
        Self {
            name,
            task_permits: Arc::new(Semaphore::new(max_task_count)),
            max_route_task_count: (max_task_count - 1).max(1),
            routes: Mutex::default(),
        }
    }

    /// Waits up to `QUEUE_TIMEOUT` for the right to run a task. `Route` is any type that identifies
    /// the route, such as that of its closure or its message.
    pub async fn reserve_task<Route: 'static>(&self) -> ApiResult<[OwnedSemaphorePermit; 2]> {
        let create_route = || {
            Arc::new(RouteQueue {
                task_permits: Arc::new(Semaphore::new(self.max_route_task_count)),
                queue_entries: Semaphore::new(MAX_WAITING_REQUEST_COUNT),
            })
        };
        let route = Arc::clone(
            self.routes.lock().entry(TypeId::of::<Route>()).or_insert_with(create_route),
        );
        let _entry = route.queue_entries.try_acquire().map_err(|_| ApiError::Busy(self.name))?;
        let acquire_permits = async {
            let route_permit = Arc::clone(&route.task_permits).acquire_owned().await.ok()?;
            Some([Arc::clone(&self.task_permits).acquire_owned().await.ok()?, route_permit])
        };
        let permits = tokio::time::timeout(QUEUE_TIMEOUT, acquire_permits).await;
        permits.ok().flatten().ok_or(ApiError::Busy(self.name))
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

/// Is `run_blocking` for a `task` that allocates little and mostly waits for the disk. These tasks
/// have threads of their own: large allocations would leave free pages in each thread's heap arena.
pub(crate) async fn run_on_disk_thread<T: Send + 'static>(
    guard: impl Send + 'static,
    task: impl FnOnce() -> T + Send + 'static,
) -> ApiResult<T> {
    static THREAD_POOL: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
        Builder::new_current_thread()
            .max_blocking_threads(MAX_DISK_TASK_COUNT)
            .thread_name("api-disk")
            .build()
    });
    let pool = THREAD_POOL.as_ref().map_err(|error| ApiError::Internal(error.to_string()))?;
    let run_task = move || {
        let _guard = guard;
        task()
    };
    pool.spawn_blocking(run_task).await.map_err(|error| ApiError::Internal(error.to_string()))
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use tokio::task::unconstrained;

    use super::*;

    struct FloodedRoute;
    struct OtherRoute;

    #[tokio::test(start_paused = true)]
    async fn flooded_route_delays_another_by_at_most_one_task() {
        for max_task_count in [1, 2] {
            let queue = TaskQueue::new("tasks", max_task_count);
            let running_task = queue.reserve_task::<FloodedRoute>().await.unwrap();
            let mut flood = Vec::new();
            for _ in 0..MAX_WAITING_REQUEST_COUNT {
                let mut request = Box::pin(unconstrained(queue.reserve_task::<FloodedRoute>()));
                assert!(poll!(&mut request).is_pending());
                flood.push(request);
            }
            let excess = poll!(Box::pin(queue.reserve_task::<FloodedRoute>()));
            assert!(matches!(excess, std::task::Poll::Ready(Err(ApiError::Busy(_)))));

            let mut request = Box::pin(queue.reserve_task::<OtherRoute>());
            if max_task_count == 1 {
                assert!(poll!(&mut request).is_pending());
                drop(running_task);
            }
            assert!(matches!(poll!(request), std::task::Poll::Ready(Ok(_))));
        }
    }
}
