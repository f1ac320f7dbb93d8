//! The link model against values computed from its parameters.

use std::time::Duration;

use cassowary_links::{
    AccessLink, HEADER_BYTES, LinkEndpoint, MAX_DATAGRAM_BYTES, Path, Region, Topology,
    VirtualLinks,
};

/// With its headers, a datagram of this length takes 200 µs at 50 Mbit/s.
const LENGTH: usize = 1250 - HEADER_BYTES;

fn create_links(links: &[AccessLink], seed: u64) -> VirtualLinks<u32> {
    VirtualLinks::new(Topology::new_worldwide(links.iter().copied(), seed))
}

fn deliver_all(links: &mut VirtualLinks<u32>) -> Vec<(Duration, u32)> {
    let mut deliveries = Vec::new();
    while let Some(now) = links.get_deadline() {
        deliveries.extend(links.poll_delivery(now).map(|delivery| (now, delivery.datagram)));
    }
    deliveries
}

#[test]
fn burst_arrives_at_the_uplink_rate_and_loses_its_tail() {
    let mut links = create_links(&[AccessLink::UNIFORM; 2], 1);
    (0..1000).for_each(|index| links.send(Duration::ZERO, 0, 1, LENGTH, index));
    let first_time = links.get_topology().get_delay(0, 1) + Duration::from_micros(200 + 100);
    let expected: Vec<_> =
        (0..=250).map(|index| (first_time + Duration::from_micros(200) * index, index)).collect();
    assert_eq!(deliver_all(&mut links), expected);
    assert_eq!(links.get_counters(0).uplink_overflow_count, 749);
}

#[test]
fn fast_sender_overflows_a_slow_downlink() {
    let unlimited = AccessLink::new(f64::INFINITY, f64::INFINITY, 0.0);
    let mut links = create_links(&[unlimited, AccessLink::UNIFORM], 1);
    (0..1000).for_each(|index| links.send(Duration::ZERO, 0, 1, LENGTH, index));
    assert_eq!(deliver_all(&mut links).len(), 501);
    assert_eq!(links.get_counters(1).downlink_overflow_count, 499);
}

#[test]
fn losses_of_both_links_add_up_and_follow_the_seed() {
    let get_delivered = |seed| {
        let mut links = create_links(&[AccessLink::HOME; 2], seed);
        for index in 0..100_000 {
            links.send(Duration::from_millis(index.into()), 0, 1, LENGTH, index);
        }
        Vec::from_iter(deliver_all(&mut links).into_iter().map(|(_, index)| index))
    };
    assert!((99_400..99_600).contains(&get_delivered(1).len()));
    assert_eq!(get_delivered(1), get_delivered(1));
    assert_ne!(get_delivered(1), get_delivered(2));
}

#[test]
fn datagram_over_the_mtu_is_dropped() {
    let mut links = create_links(&[AccessLink::DATA_CENTRE; 2], 1);
    links.send(Duration::ZERO, 0, 1, MAX_DATAGRAM_BYTES + 1, 0);
    links.send(Duration::ZERO, 0, 1, MAX_DATAGRAM_BYTES, 1);
    assert!(matches!(deliver_all(&mut links)[..], [(_, 1)]));
}

#[test]
fn one_way_partition_blocks_one_direction_until_healed() {
    let mut links = create_links(&[AccessLink::DATA_CENTRE; 2], 1);
    links.set_partition(|source, _| source == 0);
    links.send(Duration::ZERO, 0, 1, LENGTH, 0);
    links.send(Duration::ZERO, 1, 0, LENGTH, 1);
    assert!(matches!(deliver_all(&mut links)[..], [(_, 1)]));
    links.heal_partition();
    links.send(Duration::from_secs(1), 0, 1, LENGTH, 2);
    assert!(matches!(deliver_all(&mut links)[..], [(_, 2)]));
}

#[test]
fn delays_are_symmetric_and_near_the_regions_round_trip() {
    let topology = Topology::new_reference(120, 3);
    let hosts = &topology.hosts;
    assert_eq!(hosts.iter().filter(|host| host.region == Region::Europe).count(), 42);
    for first in 0..120 {
        for second in 0..first {
            let delay = topology.get_delay(first, second);
            let round_trip = hosts[first].region.get_round_trip(hosts[second].region);
            assert_eq!(delay, topology.get_delay(second, first));
            assert!((0.4..=0.6).contains(&delay.div_duration_f64(round_trip)));
        }
    }
}

#[test]
fn shortest_delay_is_that_through_the_best_relay() {
    let topology = Topology::new_reference(60, 3);
    let delays = topology.get_shortest_delays(0);
    assert!((1..60).any(|host| delays[host] < topology.get_delay(0, host)));
    for host in 1..60 {
        let relays = (0..60).filter(|&relay| relay != host);
        let relayed_delays = relays.map(|relay| delays[relay] + topology.get_delay(relay, host));
        assert_eq!(relayed_delays.min(), Some(delays[host]));
    }
}

#[test]
fn two_endpoints_deliver_like_the_virtual_links_whichever_applies_the_path() {
    let access_links = [AccessLink::DATA_CENTRE, AccessLink::UNIFORM];
    let mut links = create_links(&access_links, 1);
    (0..2000).for_each(|index| links.send(Duration::ZERO, 0, 1, LENGTH, index));
    let (expected, path) = (deliver_all(&mut links), links.get_topology().get_path(0, 1));
    // The burst lasts 20 ms, the queue holds 50 ms, and a datagram takes 0.1 ms.
    assert_eq!(expected.len(), 700);
    for [sender_path, receiver_path] in [[path, Path::default()], [Path::default(), path]] {
        let [mut sender, mut receiver] =
            access_links.map(|link| LinkEndpoint::new(Some(link), 1, |_| true));
        (0..2000).for_each(|index| sender.send(Duration::ZERO, sender_path, LENGTH, index));
        let mut deliveries = Vec::new();
        while let Some(now) = sender.get_deadline().into_iter().chain(receiver.get_deadline()).min()
        {
            if let Some((_, index)) = sender.poll_datagram(now) {
                receiver.receive(now, receiver_path, LENGTH, index);
            }
            deliveries.extend(receiver.poll_datagram(now));
        }
        assert_eq!(deliveries, expected);
    }
}
