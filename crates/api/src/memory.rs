//! One byte budget for all requests in progress. See `journal/api.md`.
//!
//! Each connection with such a request has an `Account`, to which its buffers, its request body and
//! its response are charged. A charge that does not fit closes the connections that have fallen
//! furthest behind `MIN_TRANSFER_BYTES_PER_S`. A slow client is thus served as long as memory is
//! free, and a stalled one cannot keep memory from others.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use cassowary_types::memory::PoolLimit;
use futures::future::{AbortHandle, AbortRegistration};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::error::{ApiError, ApiResult};
use crate::limits::{
    GUARANTEED_REQUEST_MEMORY_BYTES, MAX_PENDING_ADMISSION_COUNT, MEDIUM_BODY_BYTES,
    MIN_DOWNLOAD_BYTES_PER_S, MIN_TRANSFER_BYTES_PER_S, REQUEST_BYTES, RESERVED_REQUEST_BYTES,
    TRANSFER_GRACE_PERIOD,
};

const EXHAUSTED: ApiError = ApiError::Busy("request memory");

pub(crate) struct MemoryBudget {
    capacity: usize,
    /// Bytes that are not in use. Those of an evicted connection return once it has closed.
    free_bytes: Arc<Semaphore>,
    /// Keeps a burst of new requests from evicting each other while they wait for `free_bytes`.
    admissions: Semaphore,
    ledger: Mutex<Ledger>,
    next_account_id: AtomicU64,
    start_time: Instant,
}

/// The charges of the accounts that have not been evicted. Their sum never exceeds the capacity.
#[derive(Default)]
struct Ledger {
    charged_bytes: usize,
    balances: HashMap<u64, Balance>,
}

struct Balance {
    account: Arc<Account>,
    byte_count: usize,
}

/// Which connections a charge may evict.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Eviction {
    Any,
    /// Only those whose download deadline has passed. Large downloads would otherwise evict each other, and
    /// none would finish. Such a charge also leaves `RESERVED_REQUEST_BYTES` free.
    Overdue,
}

pub(crate) struct Account {
    id: u64,
    budget: Arc<MemoryBudget>,
    /// When the connection falls behind the minimum rate, in microseconds after `start_time`.
    deadline_us: AtomicU64,
    /// The same for `MIN_DOWNLOAD_BYTES_PER_S`.
    download_deadline_us: AtomicU64,
    /// Whether the request has waited for anything but a thread. If not, it is evicted last.
    has_waited: AtomicBool,
    connection: AbortHandle,
}

/// Returns its bytes to the budget when it is dropped.
pub(crate) struct Charge {
    account: Arc<Account>,
    byte_count: usize,
    permit: Option<OwnedSemaphorePermit>,
}

/// A request's right to start.
pub(crate) struct Admission {
    pub account: Arc<Account>,
    /// Covers hyper's buffers and a body of up to `SMALL_BODY_BYTES` in each direction.
    pub charge: Charge,
    /// Aborts the connection's future when the account is evicted.
    pub eviction: AbortRegistration,
}

impl MemoryBudget {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self {
            capacity,
            free_bytes: Arc::new(Semaphore::new(capacity)),
            admissions: Semaphore::new(MAX_PENDING_ADMISSION_COUNT),
            ledger: Mutex::default(),
            next_account_id: AtomicU64::new(0),
            start_time: Instant::now(),
        })
    }

    pub async fn admit_request(self: &Arc<Self>) -> ApiResult<Admission> {
        let _permit = self.admissions.acquire().await;
        loop {
            let (connection, eviction) = AbortHandle::new_pair();
            let account = Arc::new(Account {
                id: self.next_account_id.fetch_add(1, Ordering::Relaxed),
                budget: Arc::clone(self),
                deadline_us: AtomicU64::new(0),
                download_deadline_us: AtomicU64::new(0),
                has_waited: AtomicBool::new(false),
                connection,
            });
            account.renew_deadline();
            let charge = account.charge_input(REQUEST_BYTES).await?;
            // A request that was evicted while it waited here has not been slow, and loses nothing.
            if !account.connection.is_aborted() {
                return Ok(Admission { account, charge, eviction });
            }
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.capacity - self.free_bytes.available_permits()
    }

    fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }
}

impl Ledger {
    /// Returns what the process's budget lets the ledger hold before `account` adds `byte_count`. The
    /// largest balance is exempt, so that a builder can always reveal the largest payload.
    fn compute_shared_limit(&self, account: &Account, byte_count: usize) -> usize {
        let pool = PoolLimit {
            guaranteed_bytes: GUARANTEED_REQUEST_MEMORY_BYTES,
            max_bytes: account.budget.capacity,
        };
        let mut limit = pool.get_limit(self.charged_bytes, byte_count);
        if self.charged_bytes + byte_count > limit {
            let own_bytes = self.balances.get(&account.id).map_or(0, |balance| balance.byte_count);
            let balances = self.balances.values().map(|balance| balance.byte_count);
            limit += balances.fold(own_bytes + byte_count, usize::max);
        }
        limit - byte_count
    }

    /// Evicts the accounts that pass `is_evictable`, earliest deadline first, until at most
    /// `max_bytes` are charged. Evicts none if that is impossible.
    fn evict_accounts(
        &mut self,
        max_bytes: usize,
        is_evictable: impl Fn(&Balance) -> bool,
    ) -> ApiResult<()> {
        let (mut remaining_bytes, mut victim_ids) = (self.charged_bytes, Vec::new());
        let candidates = self.balances.values().filter(|balance| is_evictable(balance));
        let mut candidates: BinaryHeap<_> = candidates
            .map(|Balance { account, byte_count }| {
                let is_starting = !account.has_waited.load(Ordering::Relaxed);
                Reverse((is_starting, account.get_deadline_us(), account.id, *byte_count))
            })
            .collect();
        while remaining_bytes > max_bytes {
            let (_, _, id, byte_count) = candidates.pop().ok_or(EXHAUSTED)?.0;
            remaining_bytes -= byte_count;
            victim_ids.push(id);
        }
        self.charged_bytes = remaining_bytes;
        for balance in victim_ids.iter().filter_map(|id| self.balances.remove(id)) {
            balance.account.connection.abort();
            metrics::counter!("cassowary_api_evictions_total", "limit" => "memory").increment(1);
        }
        Ok(())
    }
}

impl Account {
    /// Charges for what the client has sent, or for the work on it.
    pub async fn charge_input(self: &Arc<Self>, byte_count: usize) -> ApiResult<Charge> {
        self.charge(byte_count, Eviction::Any).await
    }

    /// Charges for a response or for the work on it, and renews the deadline.
    pub async fn charge_output(self: &Arc<Self>, byte_count: usize) -> ApiResult<Charge> {
        self.renew_deadline();
        let is_large = byte_count > MEDIUM_BODY_BYTES;
        self.charge(byte_count, if is_large { Eviction::Overdue } else { Eviction::Any }).await
    }

    async fn charge(self: &Arc<Self>, byte_count: usize, eviction: Eviction) -> ApiResult<Charge> {
        let mut charge = self.record_charge(byte_count, eviction)?;
        // Waits only for evicted connections to close.
        let permit = Arc::clone(&self.budget.free_bytes).acquire_many_owned(byte_count as u32);
        charge.permit = Some(permit.await.map_err(|_| EXHAUSTED)?);
        Ok(charge)
    }

    fn record_charge(self: &Arc<Self>, byte_count: usize, eviction: Eviction) -> ApiResult<Charge> {
        let reserved_bytes = if eviction == Eviction::Any { 0 } else { RESERVED_REQUEST_BYTES };
        let max_bytes = self.budget.capacity.checked_sub(reserved_bytes + byte_count);
        let max_bytes = max_bytes.ok_or(EXHAUSTED)?;
        let mut ledger = self.budget.ledger.lock();
        if self.connection.is_aborted() {
            return Err(EXHAUSTED);
        }
        let max_bytes = max_bytes.min(ledger.compute_shared_limit(self, byte_count));
        if ledger.charged_bytes > max_bytes {
            let time_us = self.budget.get_time_us();
            ledger.evict_accounts(max_bytes, |Balance { account, .. }| {
                let is_overdue = account.get_download_deadline_us() <= time_us;
                account.id != self.id && (eviction == Eviction::Any || is_overdue)
            })?;
        }
        ledger.charged_bytes += byte_count;
        let create_balance = || Balance { account: Arc::clone(self), byte_count: 0 };
        let balance = ledger.balances.entry(self.id).or_insert_with(create_balance);
        balance.byte_count += byte_count;
        Ok(Charge { account: Arc::clone(self), byte_count, permit: None })
    }

    pub fn record_wait(&self) {
        self.has_waited.store(true, Ordering::Relaxed);
    }

    /// Gives the client `TRANSFER_GRACE_PERIOD` to start its next transfer.
    pub fn renew_deadline(&self) {
        let deadline_us = self.budget.get_time_us() + TRANSFER_GRACE_PERIOD.as_micros() as u64;
        self.deadline_us.store(deadline_us, Ordering::Relaxed);
        self.download_deadline_us.store(deadline_us, Ordering::Relaxed);
    }

    /// Extends the deadline for `byte_count` bytes sent or received, to at most a grace period.
    pub fn record_transfer(&self, byte_count: usize) {
        let time_us = self.budget.get_time_us();
        let max_deadline_us = time_us + TRANSFER_GRACE_PERIOD.as_micros() as u64;
        for (deadline, bytes_per_s) in [
            (&self.deadline_us, MIN_TRANSFER_BYTES_PER_S),
            (&self.download_deadline_us, MIN_DOWNLOAD_BYTES_PER_S),
        ] {
            let credit_us = byte_count as u64 * 1_000_000 / bytes_per_s;
            let deadline_us = deadline.load(Ordering::Relaxed).max(time_us) + credit_us;
            deadline.store(deadline_us.min(max_deadline_us), Ordering::Relaxed);
        }
    }

    fn get_download_deadline_us(&self) -> u64 {
        self.download_deadline_us.load(Ordering::Relaxed)
    }

    fn get_deadline_us(&self) -> u64 {
        self.deadline_us.load(Ordering::Relaxed)
    }
}

/// Keeps `guard`, such as a `Charge`, until the last clone of the result is dropped.
pub(crate) fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<Guard> {
        bytes: Bytes,
        _guard: Guard,
    }
    impl<Guard> AsRef<[u8]> for GuardedBytes<Guard> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(GuardedBytes { bytes, _guard: guard })
}

impl Drop for Charge {
    fn drop(&mut self) {
        let ledger = &mut *self.account.budget.ledger.lock();
        // An evicted account has left the ledger.
        if let Some(balance) = ledger.balances.get_mut(&self.account.id) {
            balance.byte_count -= self.byte_count;
            ledger.charged_bytes -= self.byte_count;
            if balance.byte_count == 0 {
                ledger.balances.remove(&self.account.id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;
    use tokio::time::advance;

    use super::*;

    const LARGE_BYTES: usize = 4 * MEDIUM_BODY_BYTES;

    fn is_evicted(admission: &Admission) -> bool {
        admission.account.connection.is_aborted()
    }

    #[tokio::test(start_paused = true)]
    async fn new_request_evicts_the_slowest_connection_and_waits_until_it_has_closed() {
        let budget = MemoryBudget::new(2 * REQUEST_BYTES);
        let fast = budget.admit_request().await.unwrap();
        let trickling = budget.admit_request().await.unwrap();
        advance(2 * TRANSFER_GRACE_PERIOD).await;
        fast.account.record_transfer(MIN_TRANSFER_BYTES_PER_S as usize);
        advance(TRANSFER_GRACE_PERIOD / 2).await;
        trickling.account.record_transfer(1);

        let mut admission = pin!(budget.admit_request());
        assert!(poll!(&mut admission).is_pending());
        assert_eq!([&fast, &trickling].map(is_evicted), [false, true]);
        assert!(trickling.account.charge_input(1).await.is_err());
        assert!(!is_evicted(&fast));
        drop(trickling);
        drop((admission.await.unwrap(), fast));
        assert_eq!(budget.get_used_bytes(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn large_response_evicts_only_an_overdue_one() {
        let budget = MemoryBudget::new(RESERVED_REQUEST_BYTES + LARGE_BYTES + 2 * REQUEST_BYTES);
        let first = budget.admit_request().await.unwrap();
        let second = budget.admit_request().await.unwrap();
        let response =
            attach_guard("ab".into(), first.account.charge_output(LARGE_BYTES).await.unwrap());
        let unwritten_bytes = response.slice(1..);
        drop(response);
        for _ in 0..4 {
            advance(TRANSFER_GRACE_PERIOD / 2).await;
            first.account.record_transfer(MIN_TRANSFER_BYTES_PER_S as usize);
            assert!(second.account.charge_output(LARGE_BYTES).await.is_err());
            assert!(second.account.charge_output(MEDIUM_BODY_BYTES).await.is_ok());
        }
        assert!(!is_evicted(&first));

        advance(TRANSFER_GRACE_PERIOD).await;
        assert!(second.account.charge_output(LARGE_BYTES).await.is_ok());
        assert!(is_evicted(&first));
        drop(unwritten_bytes);
    }

    #[tokio::test(start_paused = true)]
    async fn large_response_does_not_evict_a_download_on_a_slow_link() {
        let budget = MemoryBudget::new(RESERVED_REQUEST_BYTES + LARGE_BYTES + 2 * REQUEST_BYTES);
        let first = budget.admit_request().await.unwrap();
        let second = budget.admit_request().await.unwrap();
        let _response = first.account.charge_output(LARGE_BYTES).await.unwrap();
        // 1 Mbit/s, and then a tenth of it.
        for (byte_count, is_eviction_expected) in [(12_500, false), (1250, true)] {
            for _ in 0..50 {
                first.account.record_transfer(byte_count);
                advance(TRANSFER_GRACE_PERIOD / 10).await;
            }
            _ = poll!(pin!(second.account.charge_output(LARGE_BYTES)));
            assert_eq!(is_evicted(&first), is_eviction_expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn request_that_is_evicted_before_its_admission_is_admitted_later() {
        let budget = MemoryBudget::new(2 * REQUEST_BYTES);
        let stalled = budget.admit_request().await.unwrap();
        let uploader = budget.admit_request().await.unwrap();
        let mut admission = pin!(budget.admit_request());
        assert!(poll!(&mut admission).is_pending());
        assert!(poll!(pin!(uploader.account.charge_input(REQUEST_BYTES))).is_pending());
        drop(stalled);
        assert!(!is_evicted(&admission.await.unwrap()));
    }

    #[tokio::test(start_paused = true)]
    async fn request_that_has_waited_only_for_a_thread_outlasts_a_fast_upload() {
        let budget = MemoryBudget::new(2 * REQUEST_BYTES);
        let descheduled = budget.admit_request().await.unwrap();
        let uploader = budget.admit_request().await.unwrap();
        uploader.account.record_wait();
        advance(TRANSFER_GRACE_PERIOD / 2).await;
        uploader.account.record_transfer(MIN_TRANSFER_BYTES_PER_S as usize);
        assert!(poll!(pin!(budget.admit_request())).is_pending());
        assert_eq!([&descheduled, &uploader].map(is_evicted), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_charge_is_returned() {
        let budget = MemoryBudget::new(2 * REQUEST_BYTES);
        let stalled = budget.admit_request().await.unwrap();
        let uploader = budget.admit_request().await.unwrap();
        assert!(poll!(pin!(uploader.account.charge_input(1))).is_pending());
        drop(stalled);
        assert_eq!(budget.ledger.lock().charged_bytes, REQUEST_BYTES);
        assert_eq!(budget.get_used_bytes(), REQUEST_BYTES);
    }
}
