//! The emulated links of a `devnet-node`: its access link, the delay and loss towards each peer,
//! and its partitions. Peers are recognized by their listen addresses.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use cassowary_links::{LinkEndpoint, Path};
use cassowary_network::{Datagram, DatagramHook, Direction, is_deferrable};
use cassowary_types::Timestamp;

use super::plan::{Plan, ProcessPlan};
use super::schedule::ScheduledFault;

/// A timer fires this late, so that a datagram has usually passed the downlink too. An early release
/// would shorten the round trips that the node measures.
const TIMER_SLACK: Duration = Duration::from_micros(200);
const TRAILER_UNIT_US: u64 = 64;

/// The index of the host that has each address.
pub type HostIndices = HashMap<IpAddr, usize>;

pub fn resolve_hosts(hosts: &[String]) -> anyhow::Result<HostIndices> {
    let mut indices = HostIndices::new();
    for (index, host) in hosts.iter().enumerate() {
        let addresses = format!("{host}:0").to_socket_addrs();
        let addresses = addresses.with_context(|| format!("cannot resolve the host {host}"))?;
        indices.extend(addresses.map(|address| (address.ip(), index)));
    }
    Ok(indices)
}

struct Peer {
    index: usize,
    path: Path,
    /// The peer emulates its link and recognizes this process. It then applies the path to what it
    /// receives, where a deferrable datagram needs no timer.
    applies_path: bool,
    /// Datagrams leave at once, with their time in the uplink's queue as a trailer. A busy sender then
    /// delays none of them.
    has_trailers: bool,
    /// When the peer's last datagram left its uplink.
    left_at: Timestamp,
}

pub(super) struct EmulatedLinks {
    own_index: usize,
    own_host_index: usize,
    host_indices: HostIndices,
    /// By host index and listen port.
    peers: HashMap<(usize, u16), Peer>,
    partitions: Vec<(Range<Timestamp>, ScheduledFault)>,
    endpoint: LinkEndpoint<Datagram>,
    unheld: VecDeque<Datagram>,
}

impl EmulatedLinks {
    pub fn new(
        plan: &Plan,
        process: &ProcessPlan,
        host_indices: HostIndices,
        partitions: Vec<(Range<Timestamp>, ScheduledFault)>,
    ) -> Self {
        let peers = plan.processes.iter().map(|other| {
            let peer = Peer {
                index: other.index,
                path: if plan.has_emulated_paths() {
                    plan.get_path(process, other)
                } else {
                    Path::default()
                },
                applies_path: other.has_node_key() && plan.get_class(process).accepts_inbound,
                has_trailers: plan.topology.is_some()
                    && [process, other]
                        .iter()
                        .all(|it| it.has_node_key() && plan.get_class(it).accepts_inbound),
                left_at: Timestamp::ZERO,
            };
            ((other.host_index, other.listen_port), peer)
        });
        let loss_seed =
            plan.topology.as_ref().map_or(0, |topology| topology.get_loss_seed(process.index));
        Self {
            own_index: process.index,
            own_host_index: process.host_index,
            host_indices,
            peers: peers.collect(),
            partitions,
            endpoint: LinkEndpoint::new(plan.get_link(process), loss_seed, |it| {
                !is_deferrable(&it.bytes) || it.direction == Direction::Outbound
            }),
            unheld: VecDeque::new(),
        }
    }

    fn get_peer_key(&self, address: SocketAddr) -> Option<(usize, u16)> {
        let ip = address.ip().to_canonical();
        let own_host_index = ip.is_loopback().then_some(self.own_host_index);
        Some((self.host_indices.get(&ip).copied().or(own_host_index)?, address.port()))
    }

    /// Returns the path that this process applies to `datagram`, or `None` across a partition.
    fn find_path(&self, datagram: &Datagram, now: Timestamp) -> Option<Path> {
        let peer = self.get_peer_key(datagram.address).and_then(|key| self.peers.get(&key));
        let Some(peer) = peer else { return Some(Path::default()) };
        let (sender, receiver, path) = match datagram.direction {
            Direction::Outbound if peer.applies_path => {
                (self.own_index, peer.index, Path::default())
            }
            Direction::Outbound => (self.own_index, peer.index, peer.path),
            Direction::Inbound => (peer.index, self.own_index, peer.path),
        };
        let mut partitions = self.partitions.iter().filter(|(times, _)| times.contains(&now));
        partitions.all(|(_, fault)| !fault.blocks(sender, receiver)).then_some(path)
    }
}

impl DatagramHook for EmulatedLinks {
    fn push_datagram(&mut self, mut datagram: Datagram) {
        let now = datagram.time;
        let Some(path) = self.find_path(&datagram, now) else { return };
        let peer = self.get_peer_key(datagram.address).and_then(|key| self.peers.get_mut(&key));
        match (datagram.direction, peer.filter(|peer| peer.has_trailers)) {
            (Direction::Outbound, None) => {
                self.endpoint.send(now, path, datagram.bytes.len(), datagram)
            }
            (Direction::Inbound, None) => {
                self.endpoint.receive(now, path, datagram.bytes.len(), datagram)
            }
            (Direction::Outbound, Some(_)) => {
                let Some(time) = self.endpoint.pass_uplink(now, datagram.bytes.len()) else {
                    return;
                };
                let units = (time - now).as_micros() as u64 / TRAILER_UNIT_US;
                datagram.push_trailer(units.try_into().unwrap_or(u16::MAX));
                self.unheld.push_back(datagram);
            }
            (Direction::Inbound, Some(peer)) => {
                let Some(units) = datagram.pop_trailer() else { return };
                let delay = Duration::from_micros(u64::from(units) * TRAILER_UNIT_US);
                peer.left_at = peer.left_at.max(now + delay);
                self.endpoint.receive(peer.left_at, path, datagram.bytes.len(), datagram);
            }
        }
    }

    fn poll_datagram(&mut self, now: Timestamp) -> Option<Datagram> {
        if let Some(datagram) = self.unheld.pop_front() {
            return Some(datagram);
        }
        let (time, datagram) = self.endpoint.poll_datagram(now)?;
        Some(Datagram { time, ..datagram })
    }

    fn get_next_deadline(&self) -> Option<Timestamp> {
        Some(self.endpoint.get_deadline()? + TIMER_SLACK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARTITION_TIMES: Range<Timestamp> = Timestamp::from_secs(10)..Timestamp::from_secs(20);

    fn build_plan(scenario: &str) -> anyhow::Result<Plan> {
        Plan::new(toml::from_str(scenario)?, vec!["127.0.0.1".into(), "127.0.0.2".into()], 9000)
    }

    /// Returns how long a small datagram takes through the hooks of both processes, in whole µs.
    fn measure_delay(
        plan: &Plan,
        sender: usize,
        receiver: usize,
        start_time: Timestamp,
    ) -> Option<Duration> {
        let (mut now, mut bytes) = (start_time, Default::default());
        for (own, other, direction) in
            [(sender, receiver, Direction::Outbound), (receiver, sender, Direction::Inbound)]
        {
            let (own, other) = (&plan.processes[own], &plan.processes[other]);
            if !own.has_node_key() {
                continue;
            }
            let mut address: SocketAddr = plan.get_address(other).parse().unwrap();
            if !plan.get_class(other).accepts_inbound {
                address.set_port(50_000);
            }
            let partitions = plan.faults.iter().map(|fault| (PARTITION_TIMES, fault.clone()));
            let mut links = EmulatedLinks::new(
                plan,
                own,
                resolve_hosts(&plan.hosts).unwrap(),
                partitions.collect(),
            );
            links.push_datagram(Datagram {
                direction,
                address,
                local_ip: None,
                bytes: std::mem::take(&mut bytes),
                time: now,
            });
            let deadline = links.get_next_deadline().unwrap_or(now);
            let datagram = links.poll_datagram(deadline)?;
            assert!(deadline - datagram.time <= TIMER_SLACK);
            (now, bytes) = (datagram.time, datagram.bytes);
        }
        Some(Duration::from_micros((now - start_time).as_micros() as u64))
    }

    #[test]
    fn each_delay_applies_once_in_each_direction() {
        for (sites, links) in [
            ("", "links = ['data-centre'],"),
            ("sites = {count = 2, round_trip_ms = 80, local_round_trip_ms = 8}", ""),
        ] {
            let plan = build_plan(&format!(
                "{sites}\nclass = [{{{links} count = 2, stake = 1}}, {{name = 'hidden', accepts_inbound = false}}, {{role = 'hostile'}}]"
            ))
            .unwrap();
            for (first, second) in [(0, 1), (0, 2), (1, 2), (0, 3), (2, 3)] {
                let expected = plan.get_path(&plan.processes[first], &plan.processes[second]).delay;
                assert!(expected >= Duration::from_millis(4));
                assert_eq!(measure_delay(&plan, first, second, Timestamp::ZERO), Some(expected));
                assert_eq!(measure_delay(&plan, second, first, Timestamp::ZERO), Some(expected));
            }
        }
    }

    #[test]
    fn external_sites_leave_only_the_rates() {
        let plan = build_plan(
            "sites.external = true\nclass = [{count = 2, stake = 1, regions = ['europe', 'asia']}]",
        )
        .unwrap();
        assert!(plan.needs_emulated_links(&plan.processes[0]));
        assert_eq!(measure_delay(&plan, 0, 1, Timestamp::ZERO), Some(Duration::ZERO));
    }

    #[test]
    fn receiver_applies_the_queue_of_the_senders_uplink() {
        let plan = build_plan(
            "class = [{count = 2, stake = 1, links = [{down_mbit = 1000, up_mbit = 1}]}]",
        )
        .unwrap();
        let [mut sender, mut receiver] = [0, 1].map(|index| {
            EmulatedLinks::new(
                &plan,
                &plan.processes[index],
                resolve_hosts(&plan.hosts).unwrap(),
                Vec::new(),
            )
        });
        let [source, address] =
            [0, 1].map(|index| plan.get_address(&plan.processes[index]).parse().unwrap());
        // With its headers, a datagram takes 8 ms.
        let (bytes, time) = (bytes::BytesMut::zeroed(972), Timestamp::ZERO);
        for index in 1..=3 {
            sender.push_datagram(Datagram {
                direction: Direction::Outbound,
                address,
                local_ip: None,
                bytes: bytes.clone(),
                time,
            });
            receiver.push_datagram(Datagram {
                direction: Direction::Inbound,
                address: source,
                ..sender.poll_datagram(time).unwrap()
            });
            let datagram = receiver.poll_datagram(Duration::from_secs(1)).unwrap();
            let delay = datagram.time - plan.get_path(&plan.processes[0], &plan.processes[1]).delay;
            assert_eq!((delay.as_millis(), &datagram.bytes), (8 * index, &bytes));
        }
    }

    #[test]
    fn one_way_partition_of_a_region_also_cuts_off_a_node_that_does_not_listen() {
        let plan = build_plan(
            "class = [{count = 2, stake = 1, regions = ['europe', 'asia']}, {name = 'hidden', accepts_inbound = false, regions = ['asia']}]\n\
             fault = [{kind = 'partition', slot = 1, slots = 1, sides = [['region:0']], one_way = true}]",
        )
        .unwrap();
        for other in [1, 2] {
            assert!(measure_delay(&plan, 0, other, PARTITION_TIMES.start).is_none());
            assert!(measure_delay(&plan, other, 0, PARTITION_TIMES.start).is_some());
            assert!(measure_delay(&plan, 0, other, PARTITION_TIMES.end).is_some());
        }
    }

    #[test]
    fn invalid_links_are_refused_with_their_cause() {
        for (sites, link, expected) in [
            ("", "'dsl'", "slow-home"),
            ("", "{down_mbit = 5, up_mbit = 5, loss = 1}", "loss_percent"),
            ("", "{down_mbit = 5, up_mbit = 0}", "up_mbit is 0"),
            ("sites.round_trip_ms = 80", "'home'", "sites has round trips"),
        ] {
            let error = build_plan(&format!("{sites}\nclass = [{{stake = 1, links = [{link}]}}]"))
                .unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
