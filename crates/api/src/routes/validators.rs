//! The validators of a state.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use cassowary_state::{BeaconState, Validator};
use cassowary_types::hash::hash_parts;
use cassowary_types::{Epoch, Gwei, PublicKey, Root};
use serde::{Deserialize, Serialize};
use serde_utils::quoted_u64;

use super::states::{SelectedState, require_state};
use super::{RequestAccount, SharedServer};
use crate::encoding::{Annotated, Encoded, encode_json};
use crate::error::{ApiError, ApiResult};
use crate::limits::{MAX_VALIDATOR_ID_COUNT, MAX_VALIDATOR_PAGE_COUNT};
use crate::memory::Account;
use crate::parameters::{PathText, QueryString, parse_choice, parse_parameter};
use crate::server::Server;
use crate::upload::read_filter;

/// A validator's entry and its JSON.
const VALIDATOR_WORKING_BYTES: usize = 1024;
const STATUS_NAMES: [&str; 13] = [
    "pending",
    "pending_initialized",
    "pending_queued",
    "active",
    "active_ongoing",
    "active_exiting",
    "active_slashed",
    "exited",
    "exited_unslashed",
    "exited_slashed",
    "withdrawal",
    "withdrawal_possible",
    "withdrawal_done",
];

pub enum ValidatorId {
    Index(u64),
    Key(PublicKey),
}

impl FromStr for ValidatorId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = match text.starts_with("0x") {
            true => text.parse().ok().map(|bytes| Self::Key(PublicKey(bytes))),
            false => text.parse().ok().map(Self::Index),
        };
        id.ok_or("expected an index or a 0x-prefixed 48-byte public key")
    }
}

impl ValidatorId {
    /// An index need not be registered.
    pub fn find_index(self, state: &BeaconState) -> Option<u64> {
        match self {
            Self::Index(index) => Some(index),
            Self::Key(key) => Some(state.get_registry().get_validator_keys().find(&key)? as u64),
        }
    }
}

fn resolve_indices(state: &BeaconState, ids: Vec<ValidatorId>) -> BTreeSet<u64> {
    ids.into_iter().filter_map(|id| id.find_index(state)).collect()
}

#[derive(Serialize)]
struct BalanceEntry {
    #[serde(with = "quoted_u64")]
    index: u64,
    #[serde(with = "quoted_u64")]
    balance: Gwei,
}

#[derive(Serialize)]
struct ValidatorEntry {
    #[serde(flatten)]
    balance: BalanceEntry,
    status: &'static str,
    validator: ValidatorFields,
}

#[derive(Serialize)]
struct ValidatorFields {
    pubkey: PublicKey,
    withdrawal_credentials: Root,
    #[serde(skip_serializing_if = "Option::is_none")]
    owner: Option<PublicKey>,
    #[serde(with = "quoted_u64")]
    effective_balance: Gwei,
    slashed: bool,
    #[serde(with = "quoted_u64")]
    activation_eligibility_epoch: Epoch,
    #[serde(with = "quoted_u64")]
    activation_epoch: Epoch,
    #[serde(with = "quoted_u64")]
    exit_epoch: Epoch,
    #[serde(with = "quoted_u64")]
    withdrawable_epoch: Epoch,
}

/// An epoch that is not scheduled yet is `Epoch::MAX`, as in the Beacon API.
fn describe_validator((index, validator): (u64, Validator)) -> ValidatorEntry {
    // Ethereum's form for a BLS withdrawal key: a zero byte, and the rest of the key's hash.
    let withdrawal_credentials = validator.owner.map_or(Root::ZERO, |owner| {
        let mut credentials = hash_parts(&[owner.0.as_slice()]);
        credentials[0] = 0;
        credentials
    });
    ValidatorEntry {
        balance: BalanceEntry { index, balance: validator.balance },
        status: validator.status.as_str(),
        validator: ValidatorFields {
            pubkey: validator.key,
            withdrawal_credentials,
            owner: validator.owner,
            effective_balance: validator.effective_balance,
            slashed: validator.is_slashed,
            activation_eligibility_epoch: 0,
            activation_epoch: validator.activation_epoch.unwrap_or(Epoch::MAX),
            exit_epoch: validator.exit_epoch.unwrap_or(Epoch::MAX),
            withdrawable_epoch: validator.withdrawable_epoch.unwrap_or(Epoch::MAX),
        },
    }
}

pub async fn get_validator(
    State(server): SharedServer,
    PathText((state_id, id)): PathText<(String, String)>,
) -> ApiResult<Encoded> {
    let id = parse_parameter("id", &id)?;
    let SelectedState { state, is_finalized } = require_state(&server, &state_id).await?;
    let encode = move |_: &Server| {
        let data = (state.iter_validators_at(resolve_indices(&state, vec![id])).next())
            .map(describe_validator)
            .ok_or_else(|| ApiError::NotFound("no such validator".into()))?;
        Ok(encode_json(&Annotated::new(data).with_finality(is_finalized)))
    };
    server.run_read_task(encode).await
}

/// What a list says about each validator.
#[derive(Clone, Copy)]
pub enum Detail {
    Everything,
    Balance,
}

/// Selects the validators in `ids` or `page`, or all if neither is given, that have one of `statuses`.
struct Filter {
    ids: Vec<ValidatorId>,
    page: Option<Range<u64>>,
    statuses: BTreeSet<&'static str>,
}

pub async fn get_validators(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    Extension(detail): Extension<Detail>,
    PathText(state_id): PathText,
    query: QueryString,
) -> ApiResult<Encoded> {
    let ids: Vec<ValidatorId> = query.parse_list("id")?;
    if ids.len() > MAX_VALIDATOR_ID_COUNT {
        return Err(ApiError::TooManyIds(ids.len()));
    }
    let statuses = query.parse_choices("status", &STATUS_NAMES)?.into_iter().collect();
    let page = query.parse_optional::<u64>("start_index")?.or(query.parse_optional("count")?);
    let page =
        page.map(|_| query.parse_range("start_index", MAX_VALIDATOR_PAGE_COUNT)).transpose()?;
    list_validators(server, &account, &state_id, Filter { ids, page, statuses }, detail).await
}

/// Parses the validators that a request body lists.
pub fn parse_ids<T: FromStr<Err: Display>>(ids: &[String]) -> ApiResult<Vec<T>> {
    if ids.len() as u64 > MAX_VALIDATOR_PAGE_COUNT {
        let message =
            format!("ids has {} values, expected at most {MAX_VALIDATOR_PAGE_COUNT}", ids.len());
        return Err(ApiError::BadRequest(message));
    }
    ids.iter().map(|id| parse_parameter("ids", id)).collect()
}

#[derive(Default, Deserialize)]
struct FilterBody {
    ids: Option<Vec<String>>,
    statuses: Option<Vec<String>>,
}

fn parse_filter(FilterBody { ids, statuses }: FilterBody) -> ApiResult<Filter> {
    let statuses = statuses.iter().flatten().map(|it| parse_choice("statuses", it, &STATUS_NAMES));
    Ok(Filter {
        ids: parse_ids(&ids.unwrap_or_default())?,
        page: None,
        statuses: statuses.collect::<ApiResult<_>>()?,
    })
}

/// The `POST` form, which takes more ids than a URL can.
pub async fn search_validators(
    State(server): SharedServer,
    Extension(account): RequestAccount,
    Extension(detail): Extension<Detail>,
    PathText(state_id): PathText,
    request: Request,
) -> ApiResult<Encoded> {
    let parse_id_list = |ids| parse_filter(FilterBody { ids, statuses: None });
    let filter = match detail {
        Detail::Everything => read_filter(request, &account, parse_filter).await?,
        Detail::Balance => read_filter(request, &account, parse_id_list).await?,
    };
    let _charge = account.charge_input(size_of_val(&filter.ids[..])).await?;
    list_validators(server, &account, &state_id, filter, detail).await
}

async fn list_validators(
    server: Arc<Server>,
    account: &Arc<Account>,
    state_id: &str,
    Filter { ids, page, statuses }: Filter,
    detail: Detail,
) -> ApiResult<Encoded> {
    let SelectedState { state, is_finalized } = require_state(&server, state_id).await?;
    let validator_count = state.get_validator_count() as u64;
    let page = match page {
        Some(page) => page,
        None if !ids.is_empty() => 0..0,
        None if validator_count <= MAX_VALIDATOR_PAGE_COUNT => 0..validator_count,
        None => {
            let message = format!(
                "there are {validator_count} validators: give id, or start_index and count"
            );
            return Err(ApiError::BadRequest(message));
        }
    };
    let working_bytes = (ids.len() + page.clone().count()) * VALIDATOR_WORKING_BYTES;
    let select_entries = move || {
        let mut indices = resolve_indices(&state, ids);
        indices.extend(page);
        let entries = state.iter_validators_at(indices).map(describe_validator);
        Vec::from_iter(entries.filter(|entry| {
            statuses.is_empty() || statuses.iter().any(|prefix| entry.status.starts_with(prefix))
        }))
    };
    // The type of its closure gives each route a queue of its own.
    match detail {
        Detail::Everything => {
            let encode = move |_: &Server| {
                Ok(encode_json(&Annotated::new(select_entries()).with_finality(is_finalized)))
            };
            server.run_large_read_task(account, working_bytes, encode).await
        }
        Detail::Balance => {
            let encode = move |_: &Server| {
                let balances = Vec::from_iter(select_entries().into_iter().map(|it| it.balance));
                Ok(encode_json(&Annotated::new(balances).with_finality(is_finalized)))
            };
            server.run_large_read_task(account, working_bytes, encode).await
        }
    }
}
