//! Derives lost outcomes from the client's finalized chain, since a client that prunes cannot judge an old payload.
//!
//! An execution block names the parent of the Cassowary block that holds it. If the client's finalized block names a
//! finalized block of the node, its ancestors are exactly the valid payloads before that block.

use cassowary_types::{Root, Slot};

use super::executing::{Call, Execution};
use super::following::ANCESTORS_PER_REQUEST;
use super::{BlockOrigin, ClientRequest, EngineMachine, Fetch, NodeRequest};
use crate::rules::ExecutionHead;
use crate::store::StoreError;

/// The block that the client had finalized when it was connected.
#[derive(Clone, Copy)]
pub(super) struct Precedent {
    number: u64,
    origin: BlockOrigin,
    /// Its chain decides the payloads before this slot: none, if it is of another chain. `None` until that is known.
    end_slot: Option<Slot>,
}

impl Precedent {
    pub fn new(number: u64, origin: BlockOrigin) -> Self {
        Self { number, origin, end_slot: None }
    }
}

impl EngineMachine {
    /// Returns false if the client has to judge the payload of `execution`. Otherwise it has requested what decides it.
    pub(super) fn consult_precedent(&mut self, execution: Execution) -> bool {
        let precedent = self.client.as_ref().map(|client| client.precedent);
        let Some(Precedent { origin, end_slot, .. }) = precedent
            .filter(|it| execution.undecided.is_some() && execution.head.number <= it.number)
        else {
            return false;
        };
        let Some(end_slot) = end_slot else { return self.request_origin_ancestors(origin) };
        if execution.head.slot < end_slot {
            let request = ClientRequest::GetBlockHash(execution.head.number);
            self.call_client(request, Call::Compare { execution, is_final: true });
        }
        execution.head.slot < end_slot
    }

    /// Returns whether it has asked if the block of `execution` is canonical. Such a block is valid, so the
    /// client's head need not move back to its parent.
    pub(super) fn consult_canonical_chain(&mut self, execution: Execution) -> bool {
        let ExecutionHead { hash, number, .. } = execution.head;
        let may_be_listed = execution.undecided.is_some()
            && (self.client.as_ref())
                .is_some_and(|it| number <= it.head_number && hash != it.unlisted_hash);
        if may_be_listed {
            let call = Call::Compare { execution, is_final: false };
            self.call_client(ClientRequest::GetBlockHash(number), call);
        }
        may_be_listed
    }

    /// Returns false if the node has finalized no block of the second of `origin`.
    fn request_origin_ancestors(&mut self, origin: BlockOrigin) -> bool {
        let (finalized_slot, finalized_root) = self.get_finalized_block();
        let [first_slot, end_slot] = [origin.timestamp, origin.timestamp.saturating_add(1)]
            .map(|it| self.path.rules.find_first_slot(it).saturating_sub(1).min(finalized_slot));
        let count = ANCESTORS_PER_REQUEST.min(end_slot - first_slot);
        if count > 0 {
            let request = NodeRequest::Ancestors { first_slot, count, finalized_root };
            self.start_fetch(Fetch::Origin(origin.parent_block_root), request);
        }
        count > 0
    }

    pub(super) fn handle_origin_ancestors(&mut self, root: Root, ancestors: &[(Slot, Root)]) {
        if let Some(client) = &mut self.client
            && client.precedent.origin.parent_block_root == root
        {
            let ancestor = ancestors.iter().find(|(_, ancestor_root)| *ancestor_root == root);
            client.precedent.end_slot = Some(ancestor.map_or(0, |(slot, _)| *slot));
        }
    }

    /// `hash` is that of the client's canonical block with the number of `execution`.
    pub(super) fn handle_canonical_hash(
        &mut self,
        Execution { head, undecided, .. }: Execution,
        is_final: bool,
        hash: Option<Root>,
    ) -> Result<Result<(), String>, StoreError> {
        let (Some(skipped), Some(client)) = (undecided, &mut self.client) else {
            return Ok(Ok(()));
        };
        match hash {
            Some(hash) if hash == head.hash => {
                client.executed = head;
                self.path.insert_outcome(skipped.with_executed(head))?;
            }
            _ if !is_final => client.unlisted_hash = head.hash,
            Some(_) => self.path.insert_outcome(skipped)?,
            None => {
                return Ok(Err(format!(
                    "the client lacks its finalized block {}; if that persists, start the client with \
                     an empty database",
                    head.number
                )));
            }
        }
        Ok(Ok(()))
    }
}
