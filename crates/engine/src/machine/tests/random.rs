//! Seeded runs with every fault at once. `World` checks safety throughout, and the end checks convergence.

use std::collections::HashSet;

use alloy_rpc_types_engine::{PayloadStatus as Verdict, PayloadStatusEnum};
use cassowary_storage::{Disk, MemoryDisk};
use cassowary_types::constants::SLOTS_PER_EPOCH;
use cassowary_types::{Head, PayloadStatus, Root, Slot};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::chain::{GENESIS_TIME, Kind, TRAPS, create_rules};
use super::world::World;
use crate::machine::{Action, ClientRequest, Event, Response};

struct Run {
    world: World,
    random: Xoshiro256PlusPlus,
    slot: Slot,
    /// Earlier heads, which a node on another fork or behind a proxy can still have.
    old_heads: Vec<Head>,
    /// The blocks that the client has had to reject once, whatever their validity.
    rejected_hashes: HashSet<Root>,
}

impl Run {
    fn select_status(&mut self, slot: Slot) -> PayloadStatus {
        let is_full = slot > 0 && self.random.random_bool(0.8);
        if is_full { PayloadStatus::Full } else { PayloadStatus::Empty }
    }

    /// Returns the head's block, or for a reorganization another one that keeps the justified block.
    fn select_parent(&mut self) -> Head {
        let chain = &self.world.chain;
        let (mut head, justified) =
            (chain.view.head, chain.blocks[&chain.view.justified_root].summary);
        if self.random.random_bool(0.1) {
            let count = self.old_heads.len();
            let other =
                *self.old_heads[count.saturating_sub(24)..].choose(&mut self.random).unwrap();
            if chain.find_ancestor(other.root, justified.slot).summary.root == justified.root {
                head = other;
            }
        }
        Head { payload_status: self.select_status(head.slot), ..head }
    }

    fn advance_chain(&mut self) {
        self.slot +=
            if self.random.random_bool(0.01) { 90 } else { self.random.random_range(1..=2) };
        let kind = match self.random.random_range(0..10) {
            0 => Kind::Failing,
            1 | 2 => *TRAPS.choose(&mut self.random).unwrap(),
            _ => Kind::Valid,
        };
        let parent = self.select_parent();
        self.world.chain.add_block(parent, self.slot, kind);
        self.old_heads.push(self.world.chain.view.head);
        let epoch = (self.slot / SLOTS_PER_EPOCH).saturating_sub(2);
        if epoch > self.world.chain.view.finalized.epoch && self.random.random_bool(0.1) {
            self.world.chain.finalize_epoch(epoch);
        }
    }

    /// Returns the disk after a power loss, which has kept a random part of each unsynced range.
    fn tear_disk(&mut self) -> MemoryDisk {
        let (disk, written) = (self.world.disk.copy_synced(), self.world.disk.copy_written());
        for name in written.list_files().unwrap() {
            let [source, target] = [&written, &disk].map(|it| it.open_file(&name).unwrap());
            let mut bytes = vec![0; source.get_length().unwrap() as usize];
            source.read_at(0, &mut bytes).unwrap();
            for (index, sector) in bytes.chunks(100).enumerate() {
                if self.random.random_bool(0.5) {
                    target.write_at(index as u64 * 100, sector).unwrap();
                }
            }
            target.sync().unwrap();
        }
        disk
    }

    fn inject_crash(&mut self) {
        let head_number = self.world.client.get_head().number;
        match self.random.random_range(0..8) {
            0 | 1 => self.world.restart_machine(self.world.disk.copy_written()),
            2 | 3 => {
                let disk = self.tear_disk();
                self.world.restart_machine(disk);
            }
            4 => self.world.lose_state_directory(),
            5 => self.world.restart_client_at(head_number),
            6 => self.world.restart_client_at(head_number.saturating_sub(5)),
            _ => self.world.restart_client_at(self.random.random_range(0..=head_number)),
        }
    }

    /// Causes a fault that the client shows only in its answers to updates.
    fn damage_client(&mut self) {
        let finalized_number = self.world.chain.get_finalized_head().number;
        let (client, random) = (&mut self.world.client, &mut self.random);
        let number = client.get_head().number.saturating_sub(random.random_range(1..10));
        match random.random_range(0..3) {
            0 => client.drop_named_heads(),
            // No sequence of updates passes more lost states than the limit.
            _ if client.max_reorg_depth < usize::MAX => {}
            1 => client.hide_state_after(number.max(finalized_number)),
            _ => client.lose_state_after(number.max(finalized_number)),
        }
    }

    fn answer_request(&mut self, fault_share: f64) {
        let index = self.random.random_range(0..self.world.pending.len());
        let action = self.world.pending.remove(index).unwrap();
        let is_faulty = self.random.random_bool(fault_share);
        let (id, result) = match (action, self.random.random_range(0..4)) {
            (Action::SendToClient { id, request: ClientRequest::NewPayload(block) }, 3)
                if is_faulty && self.rejected_hashes.insert(block.get_fields().block_hash) =>
            {
                self.world.client.rejected_hashes.insert(block.get_fields().block_hash);
                let result = self.world.call_client(&ClientRequest::NewPayload(block));
                self.world.client.rejected_hashes.clear();
                (id, result)
            }
            (Action::SendToNode { id, request }, 0) if is_faulty => {
                let head_root: Root = self.old_heads.choose(&mut self.random).unwrap().root;
                (id, self.world.chain.answer_request(&request, head_root))
            }
            (Action::SendToClient { id, request: ClientRequest::NewPayload(_) }, 0)
                if is_faulty =>
            {
                let statuses = [PayloadStatusEnum::Syncing, PayloadStatusEnum::Accepted];
                let status = statuses.choose(&mut self.random).unwrap().clone();
                (id, Ok(Response::Verdict(Verdict::from_status(status))))
            }
            (Action::SendToClient { id, request }, 1) if is_faulty => {
                (id, self.world.call_client(&request).and(Err("timeout".into())))
            }
            (Action::SendToNode { id, .. } | Action::SendToClient { id, .. }, _) if is_faulty => {
                (id, Err("refused".into()))
            }
            (action, _) => return self.world.perform_action(action),
        };
        self.world.send_event(Event::Response { id, result });
    }
}

/// Returns the numbers of finalized execution blocks and of built ones.
fn run_seed(seed: u64) -> (u64, usize) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let slot_duration_ms = *[400, 1000, 12_000].choose(&mut random).unwrap();
    let start_delay = random.random_range(0..150) * slot_duration_ms / 1000;
    let genesis_timestamp = if random.random_bool(0.5) { 0 } else { GENESIS_TIME + start_delay };
    let world = World::new(create_rules(slot_duration_ms, genesis_timestamp));
    let fault_share = *[0.0, 0.02, 0.2].choose(&mut random).unwrap();
    let crash_share = *[0.0, 0.001, 0.01].choose(&mut random).unwrap();
    let early_block_count = *[0, 0, 200].choose(&mut random).unwrap();
    let mut run = Run {
        old_heads: vec![world.chain.view.head],
        world,
        random,
        slot: 0,
        rejected_hashes: HashSet::new(),
    };
    run.world.client.max_reorg_depth = if seed % 4 == 3 { 5 } else { usize::MAX };
    run.world.client.ignores_finalized_head = seed % 4 == 3;
    (0..early_block_count).for_each(|_| run.advance_chain());
    for _ in 0..4000 {
        if run.random.random_bool(crash_share) {
            run.inject_crash();
        }
        if run.random.random_bool(crash_share / 2.0) {
            run.damage_client();
        }
        // A client that has lost both its finalized block and a state needs an empty database.
        if run.world.client.finalized.is_none() {
            let number = run.world.client.find_last_state();
            if number < run.world.client.get_head().number {
                run.world.restart_client_at(number);
            }
        }
        match run.random.random_range(0..100) {
            0..3 => run.advance_chain(),
            3..5 => run.world.chain.view.head = run.select_parent(),
            5..13 => run.world.publish_view(),
            13..15 => {
                let parent = run.select_parent();
                run.world.chain.extends_payload = run.random.random_bool(0.5);
                run.world.request_build(parent, run.slot + 1);
            }
            15..17 => run.world.advance_time(),
            17 => run.world.send_event(Event::PayloadStored(run.world.chain.view.head.root)),
            _ if run.world.pending.is_empty() => run.world.advance_time(),
            _ => run.answer_request(fault_share),
        }
    }
    let mut world = run.world;
    world.expect_convergence();
    // Every false verdict has been revised, so no wrong content is excused any more.
    world.run_two_slots();
    world.misjudged_hashes.clear();
    world.request_build(world.chain.view.head, run.slot + 1);
    world.run_two_slots();
    (world.finalized_floor, world.build_results.values().filter(|is_built| **is_built).count())
}

#[test]
fn client_gets_the_derived_chain_and_monotonic_finality_under_all_faults() {
    let seed_count = std::env::var("SEED_COUNT").map_or(100, |text| text.parse().unwrap());
    let (mut finalized_count, mut built_count) = (0, 0);
    for seed in 0..seed_count {
        let counts = std::panic::catch_unwind(|| run_seed(seed));
        let counts = counts.unwrap_or_else(|_| panic!("seed {seed} has failed"));
        (finalized_count, built_count) =
            (finalized_count + counts.0, built_count + counts.1 as u64);
    }
    assert!(finalized_count > 20 * seed_count, "{finalized_count} blocks were finalized");
    assert!(built_count > 2 * seed_count, "{built_count} blocks were built");
}
