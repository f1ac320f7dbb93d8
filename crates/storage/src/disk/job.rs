//! Disk operations that end with an fsync, and that a store's owner runs on another thread.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::StorageError;

/// An operation that any thread may run. Its store applies the result on the owner's thread.
#[derive(Clone)]
pub struct DiskJob(Arc<dyn Fn() + Send + Sync>);

impl DiskJob {
    /// Returns when the operation has ended. Only the first call runs it.
    pub fn run(&self) {
        (self.0)();
    }
}

type SharedResult<T> = Arc<OnceLock<Mutex<Option<Result<T, StorageError>>>>>;

/// Holds at most one job, from its creation until its result is taken. The jobs of one queue therefore
/// run in order, and none follows a failed one.
pub struct JobQueue<T> {
    current: Option<(DiskJob, SharedResult<T>)>,
    is_job_taken: bool,
}

impl<T> Default for JobQueue<T> {
    fn default() -> Self {
        Self { current: None, is_job_taken: false }
    }
}

impl<T> std::fmt::Debug for JobQueue<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("JobQueue").field("is_idle", &self.current.is_none()).finish()
    }
}

impl<T: Send + 'static> JobQueue<T> {
    pub fn is_idle(&self) -> bool {
        self.current.is_none()
    }

    /// The queue must be idle.
    pub fn add_job(
        &mut self,
        operation: impl Fn() -> Result<T, StorageError> + Send + Sync + 'static,
    ) {
        assert!(self.is_idle(), "the queue already has a job");
        let result = SharedResult::default();
        let job_result = result.clone();
        let run = move || _ = job_result.get_or_init(|| Mutex::new(Some(operation())));
        (self.current, self.is_job_taken) = (Some((DiskJob(Arc::new(run)), result)), false);
    }

    /// Returns the job, whether or not it has been taken.
    pub fn get_job(&self) -> Option<DiskJob> {
        self.current.as_ref().map(|(job, _)| job.clone())
    }

    /// Returns each job once.
    pub fn take_job(&mut self) -> Option<DiskJob> {
        if std::mem::replace(&mut self.is_job_taken, true) { None } else { self.get_job() }
    }

    /// Returns the job's result if it has ended, without waiting. After a failure every call fails.
    pub fn take_result(&mut self) -> Result<Option<T>, StorageError> {
        let Some(result) = self.current.as_ref().and_then(|(_, result)| result.get()) else {
            return Ok(None);
        };
        let result = result.lock().take();
        let value = result.ok_or_else(|| std::io::Error::other("an earlier disk job failed"))??;
        self.current = None;
        Ok(Some(value))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn a_job_runs_once_and_a_failure_is_permanent() {
        let (mut queue, run_count) = (JobQueue::default(), AtomicUsize::new(0));
        queue.add_job(move || Ok(run_count.fetch_add(1, Ordering::SeqCst)));
        let job = queue.take_job().unwrap();
        assert!(queue.take_job().is_none());
        assert_eq!(queue.take_result().unwrap(), None);
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(|| job.run())));
        assert_eq!(queue.take_result().unwrap(), Some(0));

        queue.add_job(|| Err(std::io::Error::other("injected").into()));
        queue.take_job().unwrap().run();
        assert!(queue.take_result().unwrap_err().to_string().contains("injected"));
        assert!(queue.take_result().is_err() && !queue.is_idle());
    }
}
