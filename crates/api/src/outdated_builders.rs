//! Recognizes builders that would pay for payloads that they never reveal, since they cannot decode the blocks: those
//! of release 0.5.3 from chain version 2 on, and those of 0.6.0 from version 3 on.
//!
//! Both send SSZ with the same headers, but only those of 0.6.0 ask for their terms.

use std::collections::HashMap;

use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, USER_AGENT};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Rules, Slot};
use parking_lot::Mutex;

use crate::error::{ApiError, ApiResult};

/// A load balancer gives each node only some of a builder's requests.
const TERMS_LIFETIME_SLOTS: Slot = 4 * SLOTS_PER_EPOCH;

/// By the index of a registered builder, the slot of the last request for its terms.
#[derive(Default)]
pub(crate) struct TermsRequests(Mutex<HashMap<u64, Slot>>);

pub(crate) fn has_headers_of_earlier_release(headers: &HeaderMap) -> bool {
    !headers.contains_key(USER_AGENT) && headers.get(ACCEPT).is_some_and(|value| value == "*/*")
}

impl TermsRequests {
    pub fn record_request(&self, builder_index: u64, current_slot: Slot) {
        self.0.lock().insert(builder_index, current_slot);
    }

    /// Checks a builder that has the headers of an earlier release, for a bid under `rules`.
    pub fn check_builder(
        &self,
        builder_index: u64,
        rules: &Rules,
        current_slot: Slot,
    ) -> ApiResult<()> {
        match self.0.lock().get(&builder_index) {
            _ if !rules.has_ledger() => Ok(()),
            _ if rules.allows_parent_signature() => Err(ApiError::BadRequest(
                "a builder of release 0.6.0 or 0.5.3 would pay for payloads that it cannot reveal, so \
                 upgrade it; any other builder must send a User-Agent"
                    .into(),
            )),
            Some(slot) if slot.abs_diff(current_slot) <= TERMS_LIFETIME_SLOTS => Ok(()),
            _ => Err(ApiError::BadRequest(
                "a builder of release 0.5.3 would pay for payloads that it cannot reveal, so upgrade \
                 it; any other builder must send a User-Agent or request its terms"
                    .into(),
            )),
        }
    }
}
