//! Follows the host names of the boot nodes and of the advertised address.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use cassowary_types::{Backoff, Timestamp};

use super::limits::MIN_RESOLVE_INTERVAL;
use super::{PeerAction, PeerManager};

#[derive(Default)]
pub(super) struct Name {
    backoff: Backoff,
    is_resolving: bool,
    pub has_failed: bool,
}

impl PeerManager {
    /// Applies the configured IP addresses, and registers the configured names.
    pub(super) fn register_hosts(&mut self) {
        let addresses = self.config.boot_nodes.iter().chain(&self.config.advertised_address);
        for host in Vec::from_iter(addresses.map(|address| address.host.clone())) {
            match host.parse() {
                Ok(ip) => self.set_host_ips(&host, &[ip]),
                Err(_) => _ = self.names.insert(host, Name::default()),
            }
        }
    }

    pub(super) fn resolve_names(&mut self, now: Timestamp) {
        for (host, name) in &mut self.names {
            if name.backoff.is_due(now) && !std::mem::replace(&mut name.is_resolving, true) {
                self.actions.push_back(PeerAction::Resolve(host.clone()));
            }
        }
    }

    /// Ends a `PeerAction::Resolve`. After an error the name keeps its previous addresses.
    pub fn handle_resolved_name(
        &mut self,
        host: &str,
        result: io::Result<Vec<IpAddr>>,
        now: Timestamp,
    ) {
        // The system resolver gives no TTL, and a name changes most often right after a start.
        let max_delay = (self.config.slot_duration * 2).max(MIN_RESOLVE_INTERVAL);
        let delays = self.get_tick_interval()..=max_delay;
        let Some(name) = self.names.get_mut(host) else { return };
        name.is_resolving = false;
        name.backoff.record_failure(delays, now, &mut self.random);
        let had_failed = std::mem::replace(&mut name.has_failed, result.is_err());
        match result {
            Ok(ips) => {
                self.set_host_ips(host, &ips);
                self.contact_boot_nodes(now);
            }
            Err(_) if had_failed => {}
            Err(cause) => tracing::warn!(host, %cause, "cannot resolve a host name; retrying"),
        }
    }

    fn set_host_ips(&mut self, host: &str, ips: &[IpAddr]) {
        let mut ips = Vec::from_iter(ips.iter().map(IpAddr::to_canonical));
        // A resolver may rotate its answers, which must not change the local record.
        ips.sort_unstable();
        ips.dedup();
        for index in 0..self.config.boot_nodes.len() {
            if self.config.boot_nodes[index].host == host {
                self.set_boot_node_ips(index, &ips);
            }
        }
        if let Some(address) = self.config.advertised_address.as_ref().filter(|it| it.host == host)
        {
            if ips.contains(&Ipv6Addr::UNSPECIFIED.into()) {
                ips.push(Ipv4Addr::UNSPECIFIED.into());
            }
            self.record =
                self.record.with_addresses(ips.iter().map(|ip| (*ip, address.port).into()));
        }
    }
}
