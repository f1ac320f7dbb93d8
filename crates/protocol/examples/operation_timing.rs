//! Times the head thread's work for a full operation pool, with one operation for each account.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cassowary_protocol::Chain;
use cassowary_protocol::operations::limits::MAX_POOLED_OPERATIONS;
use cassowary_protocol::operations::{Context, Operations};
use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, MemoryDisk};
use cassowary_types::{Action, Parameters, Root, Transfer};

/// The accounts after the last full index of 8,192 keys are scanned, so this is the worst case.
const ACCOUNT_COUNT: usize = 8191;

fn measure_each(name: &str, count: usize, mut run: impl FnMut(usize)) {
    let start_time = Instant::now();
    (0..count).for_each(&mut run);
    println!("{name}: {:.1?}", start_time.elapsed() / count as u32);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let builder = ChainBuilder::with_options(&GenesisOptions {
        parameters: Some(Parameters::DEFAULT),
        account_count: ACCOUNT_COUNT,
        ..GenesisOptions::default()
    });
    let (config, state) = (builder.get_config(), builder.get_state());
    let store = ChainStore::open(Arc::new(MemoryDisk::default()), config)?;
    store.initialize(builder.get_anchor())?;
    let (chain, mut pool) = (Chain::open(config.clone(), store)?, Operations::default());
    let transfer =
        Action::Transfer(Transfer { recipient: builder.derive_account_key(0), amount: 1 });
    let indices = (0..ACCOUNT_COUNT as u64).rev();
    let operations =
        Vec::from_iter(indices.map(|it| Arc::new(builder.sign_operation(it, transfer.clone()))));
    let (pooled, refused) = operations.split_at(MAX_POOLED_OPERATIONS);
    let context = &mut Context { now: Duration::ZERO, commands: &mut Vec::new() };
    for (name, operations, is_pooled) in [("insertion", pooled, true), ("refusal", refused, false)]
    {
        measure_each(name, operations.len(), |index| {
            let result =
                pool.submit_operation(&chain, (operations[index].clone(), Root::ZERO), context);
            assert_eq!(result.is_ok(), is_pooled);
        });
    }
    measure_each("selection", 100, |_| assert_eq!(pool.select_operations(state, config).len(), 32));
    measure_each("refresh", 10, |_| assert!(pool.refresh(&chain, context).is_ok()));
    Ok(())
}
