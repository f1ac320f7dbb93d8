//! Repeats a read with the block or payload that the history service has fetched for it.

use std::sync::Arc;

use cassowary_protocol::history::read_limits::READ_TIMEOUT;
use cassowary_protocol::history::{ReadData, ReadItem, ReadKind, ReadOutcome};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::ReadRequest;
use crate::block_reader::BlockReader;
use crate::error::{ApiError, ApiResult, ONLY_RECORD_CAUSE};
use crate::server::Server;
use crate::streams::ClientAddress;

/// A read can need its slot's record, then the record of a later slot, and then a block.
const MAX_FETCH_COUNT: usize = 3;

impl Server {
    /// Returns the data of `item`, or `None` if the store answers now.
    async fn fetch_item(
        &self,
        item: ReadItem,
        ClientAddress(client_address): ClientAddress,
        deadline: Instant,
    ) -> ApiResult<Option<ReadData>> {
        let (reply, outcome) = oneshot::channel();
        let request_outcome = async {
            self.reads.send(ReadRequest { item, client_address, reply }).await.ok()?;
            outcome.await.ok()
        };
        match timeout_at(deadline, request_outcome).await {
            Ok(Some(ReadOutcome::Fetched(data))) => Ok(Some(data)),
            Ok(Some(ReadOutcome::Local)) => Ok(None),
            Ok(Some(ReadOutcome::Busy)) => Err(ApiError::Busy("waiting reads")),
            Ok(None) => Err(self.explain_absence(item, ONLY_RECORD_CAUSE)),
            Ok(Some(ReadOutcome::Unavailable)) | Err(_) => {
                Err(self.explain_absence(item, "no holder has delivered it yet"))
            }
        }
    }

    /// `cause` applies only to a verified slot. Any other waits for backfill.
    fn explain_absence(&self, item: ReadItem, cause: &'static str) -> ApiError {
        let name = if item.kind == ReadKind::Block { "block" } else { "payload" };
        match self.is_verified(item.slot) {
            true => {
                ApiError::NotHeld { subject: format!("the {name} of slot {}", item.slot), cause }
            }
            false => ApiError::Absent(item),
        }
    }

    /// Runs `read` as a read task, and again after each fetch of a finalized item that it lacks.
    pub async fn read_on_demand<T: Send + 'static>(
        self: &Arc<Self>,
        address: ClientAddress,
        read: impl Fn(&BlockReader) -> ApiResult<T> + Clone + Send + 'static,
    ) -> ApiResult<T> {
        let (deadline, mut fetched, mut fetch_count) = (Instant::now() + READ_TIMEOUT, None, 0);
        loop {
            let read = read.clone();
            let task = move |server: &Self| read(&BlockReader::new(server).with_fetched(fetched));
            match Arc::clone(self).run_read_task(task).await {
                Err(ApiError::Absent(item)) if fetch_count < MAX_FETCH_COUNT => {
                    let data = self.fetch_item(item, address, deadline).await?;
                    (fetched, fetch_count) = (data.map(|data| (item.slot, data)), fetch_count + 1);
                }
                Err(ApiError::Absent(item)) => {
                    return Err(self.explain_absence(item, ONLY_RECORD_CAUSE));
                }
                result => return result,
            }
        }
    }
}
