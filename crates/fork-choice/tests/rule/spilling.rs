//! Spilling changes no result, however little stays in memory.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use cassowary_fork_choice::{
    FoldKey, ForkChoice, ForkChoiceError, SpillOptions, SpillStore, SpilledBytes,
};
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::generator::generate_messages;
use crate::harness::Network;
use crate::properties::{get_seed_count, scramble_messages};

#[derive(Default)]
pub struct Controls {
    is_full: AtomicBool,
    is_unreadable: AtomicBool,
    read_count: AtomicUsize,
    folds: Mutex<BTreeMap<FoldKey, Vec<u8>>>,
}

struct MemoryStore(Arc<Controls>);
struct MemoryBytes(Arc<Controls>, Vec<u8>);

impl SpillStore for MemoryStore {
    fn write(&self, bytes: &[u8]) -> Option<Box<dyn SpilledBytes>> {
        let is_full = self.0.is_full.load(Ordering::Relaxed);
        (!is_full).then(|| Box::new(MemoryBytes(self.0.clone(), bytes.into())) as _)
    }

    fn set_fold(&self, key: FoldKey, bytes: Option<Vec<u8>>) {
        let mut folds = self.0.folds.lock().unwrap();
        _ = match bytes {
            Some(bytes) => folds.insert(key, bytes),
            None => folds.remove(&key),
        };
    }

    fn get_fold(&self, key: FoldKey) -> Option<Vec<u8>> {
        self.0.folds.lock().unwrap().get(&key).cloned()
    }

    fn remove_folds(&self) {
        self.0.folds.lock().unwrap().clear();
    }
}

impl SpilledBytes for MemoryBytes {
    fn read(&self) -> Option<Vec<u8>> {
        self.0.read_count.fetch_add(1, Ordering::Relaxed);
        (!self.0.is_unreadable.load(Ordering::Relaxed)).then(|| self.1.clone())
    }
}

pub fn create_memory_store(controls: &Arc<Controls>) -> Arc<dyn SpillStore> {
    Arc::new(MemoryStore(controls.clone()))
}

pub fn start_spilling(
    network: &Network,
    controls: &Arc<Controls>,
    resident_count: usize,
) -> ForkChoice {
    let options = SpillOptions {
        store: create_memory_store(controls),
        resident_epoch_count: resident_count,
        horizon_step_epochs: 3,
        cluster_fanout: 2 + 2 * resident_count,
    };
    ForkChoice::with_spill(network.parameters, network.anchor, Some(options)).unwrap()
}

#[test]
fn spilling_changes_no_head_weight_or_digest() {
    let controls = Arc::<Controls>::default();
    for seed in 0..get_seed_count() {
        let (network, messages) = generate_messages(seed);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let messages = scramble_messages(&messages, [0, 10, 40, 1000][seed as usize % 4], &mut rng);
        let mut expected = network.start_fork_choice();
        let mut spilling = start_spilling(&network, &controls, seed as usize % 3);
        for message in &messages {
            controls.is_full.store(seed % 5 == 0 && rng.random(), Ordering::Relaxed);
            message.deliver_to(&mut expected);
            message.deliver_to(&mut spilling);
            if rng.random() {
                continue;
            }
            let duty_slot = expected.get_view_slot() + rng.random_range(0..3);
            let describe = |fork_choice: &mut ForkChoice| {
                let blocks = fork_choice.dump_tree(|checkpoint| network.load_balances(checkpoint));
                let head = network.get_head(fork_choice, duty_slot);
                (head, blocks, fork_choice.get_view_digest(), fork_choice.get_revision())
            };
            assert_eq!(describe(&mut spilling), describe(&mut expected), "seed {seed}");
        }
    }
    assert!(controls.read_count.load(Ordering::Relaxed) > 0);
}

#[test]
fn no_head_is_selected_after_a_failed_read() {
    let mut failure_count = 0;
    for seed in 0..20 {
        let (network, messages) = generate_messages(seed);
        let controls = Arc::new(Controls { is_unreadable: true.into(), ..Controls::default() });
        let mut spilling = start_spilling(&network, &controls, 0);
        messages.iter().for_each(|message| message.deliver_to(&mut spilling));
        let result = spilling.get_head(|checkpoint| network.load_balances(checkpoint));
        let has_failed = controls.read_count.load(Ordering::Relaxed) > 0;
        assert_eq!(result.err(), has_failed.then_some(ForkChoiceError::SpillUnreadable));
        failure_count += usize::from(has_failed);
    }
    assert!(failure_count > 0);
}
