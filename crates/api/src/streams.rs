//! Divides a number of long responses, which are event streams or downloads, among client addresses.
//!
//! One address, such as a reverse proxy, may hold all of them while no other needs one. At the limit,
//! a new stream replaces the newest one of the address that holds the most.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;

use futures::future::{AbortHandle, AbortRegistration};
use parking_lot::Mutex;

use crate::error::{ApiError, ApiResult};

/// An IPv4 address, or an IPv6 /64, all of which one host usually controls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClientAddress(pub IpAddr);

impl From<IpAddr> for ClientAddress {
    fn from(address: IpAddr) -> Self {
        Self(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

pub(crate) struct StreamLimit {
    /// The label of its metrics, and its name in a refusal.
    label: &'static str,
    name: &'static str,
    max_count: usize,
    table: Arc<Mutex<Table>>,
}

/// A stream's address and sequence number.
type StreamKey = (ClientAddress, u64);

#[derive(Default)]
struct Table {
    streams: BTreeMap<StreamKey, AbortHandle>,
    stream_counts: BTreeMap<ClientAddress, usize>,
    addresses_by_count: BTreeSet<(usize, ClientAddress)>,
    next_sequence_number: u64,
}

/// Counts as one stream until it is dropped or evicted.
pub(crate) struct StreamPermit {
    table: Arc<Mutex<Table>>,
    key: StreamKey,
}

impl StreamLimit {
    pub fn new(label: &'static str, name: &'static str, max_count: usize) -> Self {
        Self { label, name, max_count, table: Arc::default() }
    }

    /// The registration aborts the stream when it is evicted.
    pub fn admit_stream(
        &self,
        address: ClientAddress,
    ) -> ApiResult<(StreamPermit, AbortRegistration)> {
        let mut table = self.table.lock();
        if table.streams.len() >= self.max_count {
            table.evict_stream_for(address).ok_or(ApiError::Busy(self.name))?;
            metrics::counter!("cassowary_api_evictions_total", "limit" => self.label).increment(1);
        }
        let (key, (handle, eviction)) =
            ((address, table.next_sequence_number), AbortHandle::new_pair());
        table.next_sequence_number += 1;
        table.streams.insert(key, handle);
        table.update_count(address, |count| count + 1);
        Ok((StreamPermit { table: Arc::clone(&self.table), key }, eviction))
    }
}

impl Table {
    fn evict_stream_for(&mut self, address: ClientAddress) -> Option<()> {
        let &(largest_count, victim) = self.addresses_by_count.last()?;
        // With a difference of one, two addresses would evict each other without end.
        if largest_count <= self.stream_counts.get(&address).unwrap_or(&0) + 1 {
            return None;
        }
        let (&key, _) = self.streams.range(..=(victim, u64::MAX)).next_back()?;
        self.remove_stream(key)?.abort();
        Some(())
    }

    fn remove_stream(&mut self, key: StreamKey) -> Option<AbortHandle> {
        let handle = self.streams.remove(&key)?;
        self.update_count(key.0, |count| count - 1);
        Some(handle)
    }

    fn update_count(&mut self, address: ClientAddress, update: fn(usize) -> usize) {
        let old_count = self.stream_counts.remove(&address).unwrap_or(0);
        self.addresses_by_count.remove(&(old_count, address));
        let new_count = update(old_count);
        if new_count > 0 {
            self.stream_counts.insert(address, new_count);
            self.addresses_by_count.insert((new_count, address));
        }
    }
}

impl Drop for StreamPermit {
    fn drop(&mut self) {
        self.table.lock().remove_stream(self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_address(text: &str) -> ClientAddress {
        text.parse::<IpAddr>().unwrap().into()
    }

    #[test]
    fn addresses_converge_to_equal_shares_and_keep_their_oldest_streams() {
        let limit = StreamLimit::new("streams", "streams", 7);
        let admit_until_refused = |text| {
            let admit = || limit.admit_stream(parse_address(text)).ok();
            Vec::from_iter(std::iter::from_fn(admit).take(100))
        };
        let groups = ["192.0.2.1", "192.0.2.2", "192.0.2.3"].map(admit_until_refused);
        assert_eq!(groups.each_ref().map(Vec::len), [7, 3, 2]);
        let evictions = groups[0].iter().map(|(_, eviction)| eviction.handle().is_aborted());
        assert_eq!(Vec::from_iter(evictions), [false, false, false, true, true, true, true]);
        assert!(admit_until_refused("192.0.2.2").is_empty());

        drop(groups);
        assert_eq!(admit_until_refused("192.0.2.3").len(), 7);
        let table = limit.table.lock();
        assert!(table.stream_counts.is_empty() && table.addresses_by_count.is_empty());
    }

    #[test]
    fn ipv6_subnet_is_one_client_and_mapped_ipv4_addresses_are_not() {
        assert_eq!(parse_address("2001:db8::1"), parse_address("2001:db8::ffff:0:0:2"));
        assert_ne!(parse_address("2001:db8::1"), parse_address("2001:db8:0:1::1"));
        assert_eq!(parse_address("::ffff:192.0.2.1"), parse_address("192.0.2.1"));
        assert_ne!(parse_address("::ffff:192.0.2.1"), parse_address("::ffff:192.0.2.2"));
    }
}
