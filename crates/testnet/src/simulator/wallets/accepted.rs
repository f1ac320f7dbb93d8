//! An operation that a node has accepted reaches a block, unless it expires or becomes invalid, or that
//! node restarts.

use std::sync::Arc;

use anyhow::{Result, ensure};
use cassowary_protocol::Node;
use cassowary_state::admit_operation;
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Decode, SignedOperation, Slot};

use crate::simulator::process::Environment;

/// The operations for which one process has answered 200, with the slot of the answer.
#[derive(Default)]
pub struct AcceptedOperations(Vec<(Slot, Arc<SignedOperation>)>);

impl AcceptedOperations {
    /// Does what the API does with the SSZ `body`.
    pub fn submit_operation(
        &mut self,
        node: &mut Node,
        body: &[u8],
        environment: &mut Environment,
    ) -> Result<()> {
        let operation = SignedOperation::from_ssz_bytes(body);
        let operation = Arc::new(operation.map_err(|error| anyhow::anyhow!("{error:?}"))?);
        let (state, config) = (node.get_chain().get_head_state(), node.get_chain().get_config());
        let digest = config.schedule.get_digest(state.get_epoch());
        let slot = config.get_slot_at(environment.network.now);
        if admit_operation(state, &operation, config).is_ok()
            && node.submit_operation(operation.clone(), digest, environment.clock).is_ok()
        {
            environment.network.counters.increment("accepted_operations");
            self.0.push((slot, operation));
        }
        Ok(())
    }

    /// Fails if the head of `node` can still include an operation that it accepted over an epoch ago.
    pub fn check_inclusion(&self, node: &Node) -> Result<()> {
        let (state, config) = (node.get_chain().get_head_state(), node.get_chain().get_config());
        for (slot, signed) in self.0.iter().filter(|it| it.0 + SLOTS_PER_EPOCH < state.get_slot()) {
            let operation = &signed.message;
            let next_nonce = state.get_account(&operation.sender).map_or(0, |it| it.nonce);
            ensure!(
                operation.nonce != next_nonce || admit_operation(state, signed, config).is_err(),
                "operations: no block has {operation:?}, which was accepted in slot {slot}"
            );
        }
        Ok(())
    }
}
