//! Operations and slashing evidence that a local client has submitted and the API has verified.

use std::sync::Arc;

use bytes::Bytes;
use cassowary_types::p2p::Topic;
use cassowary_types::{Root, SignedOperation, Timestamp};

use super::Node;
use crate::import::{Admission, Context, Importer};
use crate::operations::OperationRefusal;
use crate::{PoolContents, ProtocolError};

impl Node {
    pub fn list_pools(&self) -> PoolContents {
        self.importer.pools.list_contents()
    }

    /// Pools and publishes `operation`, which has passed `admit_operation` for a state whose schedule
    /// digest is `schedule_digest`.
    pub fn submit_operation(
        &mut self,
        operation: Arc<SignedOperation>,
        schedule_digest: Root,
        now: Timestamp,
    ) -> Result<(), OperationRefusal> {
        let Importer { chain, pools, .. } = &mut self.importer;
        let context = &mut Context { now, commands: &mut self.commands };
        pools.operations.submit_operation(chain, (operation, schedule_digest), context)
    }

    /// Returns whether the pool now has evidence against the offenders of the valid slashing `body`.
    pub fn submit_slashing(
        &mut self,
        topic: Topic,
        body: Bytes,
        now: Timestamp,
    ) -> Result<bool, ProtocolError> {
        Ok(self.submit(topic, body.clone(), now)? == Admission::Accepted
            || !self.importer.pools.needs_slashing(&self.importer.chain, topic, &body))
    }
}
