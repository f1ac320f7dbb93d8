//! Has the client build a block from its pool, for each branch that the builder bids on while it is the head.
//! The Engine API builds only on the client's head, and moving that and back would show its users another branch.
//! Without a PTC majority, the node's head is full only in the next slot, so the proposer's choice counts too.

use std::time::Duration;

use alloy_rpc_types_engine::PayloadId;
use cassowary_api::schema::BidParent;
use cassowary_types::Slot;

use super::executing::Call;
use super::forkchoice::Forkchoice;
use super::{
    Action, ClientRequest, EngineMachine, Fetch, NodeRequest, Response, UNEXPECTED_RESPONSE,
};
use crate::rules::PayloadContext;
use crate::store::StoreError;

/// A built block is judged before the next build on its branch, so this covers long reorganizations too.
const MAX_BUILT_HASH_COUNT: usize = 1024;

#[derive(Clone, Copy)]
pub(super) struct Build {
    id: u64,
    slot: Slot,
    parent: BidParent,
    deadline: Duration,
    /// The client's handle, and when to get its block.
    started: Option<(PayloadId, PayloadContext, Duration)>,
}

impl Build {
    pub fn new(id: u64, slot: Slot, parent: BidParent, deadline: Duration) -> Self {
        Self { id, slot, parent, deadline, started: None }
    }
}

impl EngineMachine {
    /// Returns the time that the client gets to fill a block.
    fn get_fill_duration(&self) -> Duration {
        self.path.rules.network.get_slot_duration() / 12
    }

    fn finish_build(&mut self, build_id: u64, content: Option<Vec<u8>>) {
        if self.builds.extract_if(.., |build| build.id == build_id).count() > 0 {
            self.actions.push(Action::FinishBuild { build_id, content });
        }
    }

    pub(super) fn expire_builds(&mut self) {
        if self.is_due(self.extension_end_time) {
            self.path.extended_root = None;
        }
        for build in self.builds.clone() {
            if self.is_due(build.deadline) {
                if matches!(
                    self.call,
                    Some((_, Call::StartBuild { build_id, .. } | Call::FinishBuild { build_id, .. }))
                        if build_id == build.id
                ) {
                    tracing::warn!(slot = build.slot, "the client has not built a block in time");
                }
                self.finish_build(build.id, None);
            }
        }
    }

    /// Starts at most one call. The client must have the node's head.
    pub(super) fn advance_builds(&mut self) -> Result<(), StoreError> {
        for Build { id: build_id, slot, parent, started, .. } in self.builds.clone() {
            match started {
                Some((id, context, time)) if self.is_due(time) => {
                    let parent_block_root = context.parent_block_root;
                    let request = ClientRequest::GetPayload { id, parent_block_root };
                    self.call_client(request, Call::FinishBuild { build_id, context });
                }
                Some(_) => {}
                None => {
                    if self.path.omits_payload_of(parent) {
                        self.start_fetch(Fetch::BidParents(slot), NodeRequest::BidParents(slot));
                    }
                    if let Some(context) = self.path.find_child_context(parent, slot)
                        && context.parent == self.path.get_derived_head()
                    {
                        self.start_build(build_id, context)?;
                    }
                }
            }
            if self.call.is_some() {
                break;
            }
        }
        Ok(())
    }

    pub(super) fn handle_preferred_branch(&mut self, fetch: Fetch, branch: Option<BidParent>) {
        // The payload can still arrive before the bid is due.
        self.fetches.entry(fetch).or_default().retry_time = self.get_retry_time();
        if let Some(branch) = branch.filter(|branch| self.path.omits_payload_of(*branch)) {
            self.path.extended_root = Some(branch.parent_block_root);
            self.extension_end_time = self.now + self.path.rules.network.get_slot_duration();
        }
    }

    fn start_build(&mut self, build_id: u64, context: PayloadContext) -> Result<(), StoreError> {
        if !self.path.rules.may_extend(context.parent, context.slot)
            || self.is_slot_yielded(context.slot)
        {
            self.finish_build(build_id, None);
        } else if let Some(forkchoice) = self.plan_forkchoice(context.parent)? {
            let attributes = self.path.rules.create_attributes(&context, self.fee_recipient);
            let request =
                ClientRequest::UpdateForkchoice(forkchoice.get_state(), Some(attributes.into()));
            self.call_client(request, Call::StartBuild { build_id, forkchoice, context });
        }
        Ok(())
    }

    pub(super) fn handle_started_build(
        &mut self,
        build_id: u64,
        forkchoice: Forkchoice,
        context: PayloadContext,
        result: Result<Response, String>,
    ) -> Result<(), String> {
        let result = result.and_then(|response| match response {
            Response::Forkchoice(updated) if updated.is_valid() => {
                self.record_forkchoice(forkchoice);
                Ok(updated.payload_id)
            }
            Response::Forkchoice(updated) => {
                Err(format!("the client answers {} to a build", updated.payload_status.status))
            }
            Response::Refusal { code, message } => {
                Err(format!("the client answers error {code} ({message}) to a build"))
            }
            _ => Err(UNEXPECTED_RESPONSE.into()),
        });
        let fill_duration = self.get_fill_duration();
        match (&result, self.builds.iter_mut().find(|build| build.id == build_id)) {
            (Ok(Some(id)), Some(build)) => {
                // A slow client has used its time already, and the bid has yet to reach the proposer.
                let latest_time = build.deadline.saturating_sub(2 * fill_duration);
                build.started = Some((*id, context, latest_time.min(self.now + fill_duration)));
            }
            (Ok(None), Some(_)) => {
                self.warn_of_stall(
                    "the client refuses to build on the head; if it keeps an orphaned block as its \
                     head, upgrade it, or start it with an empty database",
                );
                self.finish_build(build_id, None)
            }
            _ => self.finish_build(build_id, None),
        }
        result.map(drop)
    }

    pub(super) fn handle_built_block(
        &mut self,
        build_id: u64,
        context: PayloadContext,
        result: Result<Response, String>,
    ) -> Result<(), String> {
        let result = result.and_then(|response| match response {
            Response::Built(block) => {
                if self.built_hashes.len() >= MAX_BUILT_HASH_COUNT {
                    self.built_hashes.pop_front();
                }
                self.built_hashes.push_back(block.get_fields().block_hash);
                Ok(block.encode())
            }
            _ => Err(UNEXPECTED_RESPONSE.into()),
        });
        // A bid is paid even if every follower skips its payload.
        let content = result.clone().ok().filter(|content| {
            let checked = self.path.rules.check_payload(&context, content);
            let log_refusal = |reason: &_| {
                tracing::warn!(slot = context.slot, %reason, "the client's block breaks the rules")
            };
            checked.inspect_err(log_refusal).is_ok()
        });
        self.finish_build(build_id, content);
        result.map(drop)
    }
}
