//! Has the client build a block from its pool, for each slot and branch that the builder bids on.

use std::time::Duration;

use alloy_rpc_types_engine::PayloadId;
use cassowary_api::schema::BidParent;
use cassowary_types::Slot;

use super::executing::{Call, Forkchoice, Task};
use super::{Action, ClientRequest, EngineMachine, Fetch, Response, UNEXPECTED_RESPONSE};
use crate::rules::PayloadContext;
use crate::store::StoreError;

#[derive(Clone, Copy)]
pub(super) struct Build {
    id: u64,
    slot: Slot,
    parent: BidParent,
    request_time: Duration,
    deadline: Duration,
    /// The client's handle, and when to get its block.
    started: Option<(PayloadId, PayloadContext, Duration)>,
}

impl Build {
    pub fn new(id: u64, slot: Slot, parent: BidParent, now: Duration, timeout: Duration) -> Self {
        Self { id, slot, parent, request_time: now, deadline: now + timeout, started: None }
    }
}

enum BuildParent {
    /// The path lacks the branch's block, or the client cannot judge its payload on its head.
    Unknown,
    /// The branch has a payload that the path leaves out, and that the client has yet to execute.
    Unexecuted(Task),
    Ready(PayloadContext),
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

    fn find_build_parent(&self, build: &Build) -> BuildParent {
        let (Some((index, has_payload)), Some(client)) =
            (self.path.find_branch(build.parent), &self.client)
        else {
            return BuildParent::Unknown;
        };
        let (block, mut head) = (self.path.get_block(index), self.path.get_context(index).parent);
        if has_payload {
            let outcome = self.path.store.find_outcome(block.root).filter(|outcome| {
                *outcome == head
                    || client.side_hash == Some(outcome.hash)
                    || self.path.find_head(outcome.number).is_ok_and(|it| it == Some(*outcome))
            });
            let Some(outcome) = outcome else {
                if head != client.executed {
                    return BuildParent::Unknown;
                }
                return BuildParent::Unexecuted(Task::Decide { index, slot: block.slot });
            };
            head = outcome;
        }
        BuildParent::Ready(self.path.get_child_context(index, build.slot, head))
    }

    pub(super) fn list_build_parent_slots(&self) -> impl Iterator<Item = Slot> {
        self.builds.iter().filter_map(|build| match self.find_build_parent(build) {
            BuildParent::Unexecuted(task) => Some(task.get_slot()),
            _ => None,
        })
    }

    pub(super) fn is_only_for_build(&self, fetch: Fetch) -> bool {
        let mut slots = self.list_build_parent_slots();
        self.path.iter_undecided().next().is_none() && slots.any(|it| fetch == Fetch::Payload(it))
    }

    /// Like `advance_client`, once the client has the node's head.
    pub(super) fn advance_builds(&mut self) -> Result<bool, StoreError> {
        let mut is_filling = false;
        for build in self.builds.clone() {
            let Some((id, context, time)) = build.started else { continue };
            is_filling = true;
            if self.is_due(time) {
                let (build_id, parent_block_root) = (build.id, context.parent_block_root);
                let request = ClientRequest::GetPayload { id, parent_block_root };
                self.call_client(request, Call::FinishBuild { build_id, context });
                return Ok(false);
            }
        }
        for build in self.builds.clone().into_iter().filter(|build| build.started.is_none()) {
            let parent = self.find_build_parent(&build);
            let head = self.path.get_derived_head();
            // The head's branch most likely wins, so no other delays it.
            if !matches!(parent, BuildParent::Ready(context) if context.parent == head)
                && (is_filling || !self.is_due(build.request_time + self.get_fill_duration()))
            {
                continue;
            }
            match parent {
                BuildParent::Unknown => {}
                BuildParent::Unexecuted(task) if self.start_task(task, false)? => return Ok(true),
                BuildParent::Unexecuted(_) => {}
                BuildParent::Ready(context) => self.start_build(build.id, context)?,
            }
            if self.call.is_some() {
                break;
            }
        }
        Ok(false)
    }

    /// The Engine API builds only on the client's head. The next poll moves that back.
    fn start_build(&mut self, build_id: u64, context: PayloadContext) -> Result<(), StoreError> {
        if !self.path.rules.may_extend(context.parent, context.slot) {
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
            Response::Forkchoice(updated) => {
                self.record_forkchoice(forkchoice, &updated.payload_status)?;
                Ok(updated.payload_id)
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
            (Ok(None), Some(_)) if context.parent == self.path.get_derived_head() => {
                self.warn_of_stall("the client refuses to build on the head");
                self.finish_build(build_id, None)
            }
            // A client may refuse to build on an ancestor of its head.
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
            Response::Built(block) => Ok(block.encode()),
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
