//! The least delay that the peer graph and the scenario's round trips allow between nodes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Run;
use super::record::Observation;
use crate::devnet::plan::Plan;

/// Each process's samples of its peers, by time.
pub(super) struct PeerGraph<'a> {
    plan: &'a Plan,
    samples: Vec<Vec<(u64, &'a [usize])>>,
}

impl<'a> PeerGraph<'a> {
    pub fn new(run: &Run<'a>) -> Self {
        let mut samples = vec![Vec::new(); run.plan.processes.len()];
        for record in run.records {
            if let Observation::Peers(peers) = &record.observation {
                samples[record.process].push((record.time_us, peers.as_slice()));
            }
        }
        Self { plan: run.plan, samples }
    }

    fn get_link_delay_us(&self, source: usize, target: usize) -> u64 {
        let processes = &self.plan.processes;
        self.plan.get_path(&processes[source], &processes[target]).delay.as_micros() as u64
    }

    /// Returns the delay of the shortest path from `source` to each process that has one. Paths
    /// pass through `nodes` only, with each node's peers from its sample nearest to `time_us`.
    pub fn compute_delays_us(
        &self,
        source: usize,
        nodes: &[usize],
        time_us: u64,
    ) -> Vec<Option<u64>> {
        let mut links = vec![None; self.samples.len()];
        nodes.iter().for_each(|node| links[*node] = Some(Vec::new()));
        for &node in nodes {
            let sample = self.samples[node].iter().min_by_key(|sample| sample.0.abs_diff(time_us));
            for &peer in sample.map_or(&[][..], |sample| sample.1) {
                if let Ok([Some(node_links), Some(peer_links)]) =
                    links.get_disjoint_mut([node, peer])
                {
                    node_links.push(peer);
                    peer_links.push(node);
                }
            }
        }
        let mut delays_us = vec![None; links.len()];
        let mut queue = BinaryHeap::from([Reverse((0, source))]);
        while let Some(Reverse((delay_us, node))) = queue.pop() {
            if delays_us[node].is_none() {
                delays_us[node] = Some(delay_us);
                queue.extend(
                    links[node].iter().flatten().map(|&peer| {
                        Reverse((delay_us + self.get_link_delay_us(node, peer), peer))
                    }),
                );
            }
        }
        delays_us
    }
}
