//! Measures signature operations and block imports under each scheme, on one thread.
//!
//! Usage: `signature_cost [VALIDATOR_COUNT]`. Each figure is the fastest of several runs.

use std::hint::black_box;
use std::time::{Duration, Instant};

use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions, apply_block, derive_secret_key};
use cassowary_types::{Root, SignatureBatch, SignatureScheme, SignatureSet};

const RUN_COUNT: usize = 15;
const SET_COUNT: usize = 256;

/// Prints the time per item of `run`, which returns whether its result is correct.
fn measure(name: &str, item_count: usize, mut run: impl FnMut() -> bool) {
    let time_run = |_| {
        let start_time = Instant::now();
        assert!(black_box(run()), "{name} failed");
        start_time.elapsed()
    };
    let fastest = (0..RUN_COUNT).map(time_run).min().unwrap_or(Duration::ZERO);
    println!("  {name:<44}{:>12.3} µs", fastest.as_secs_f64() * 1e6 / item_count as f64);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let validator_count = std::env::args().nth(1).map_or(Ok(300_000), |text| text.parse())?;
    for scheme in [SignatureScheme::StandIn, SignatureScheme::Bls] {
        println!("{scheme}, {validator_count} validators");
        let options =
            GenesisOptions { validator_count, signature_scheme: scheme, ..Default::default() };
        let mut builder = ChainBuilder::with_options(&options);
        let registry = builder.get_state().get_registry().clone();
        let keys = registry.get_validator_keys().to_vec();
        let create_set = |index: usize| {
            let message = Root::left_padding_from(&index.to_be_bytes());
            let signature = scheme.sign(&derive_secret_key(options.seed, index as u64), message);
            SignatureSet { key: keys[index], message, signature }
        };
        let sets: Vec<_> = (0..SET_COUNT.min(validator_count)).map(create_set).collect();

        let start_time = Instant::now();
        black_box(scheme.aggregate_keys(registry.iter_validator_keys(0..keys.len() as u32)));
        println!("  first use of every key: {:?}", start_time.elapsed());
        measure("sign", 8, || {
            (0..8).all(|index| create_set(index).signature == sets[index].signature)
        });
        // `verify_batch` adds nothing to the cache, so each run repeats the work.
        measure("verify, one by one", 8, || {
            sets[..8].chunks(1).all(|set| scheme.verify_batch(set))
        });
        for count in [8, sets.len()] {
            let name = format!("verify, per signature of a batch of {count}");
            measure(&name, count, || scheme.verify_batch(black_box(&sets[..count])));
        }
        let votes: Vec<_> = (keys.iter().zip(builder.get_secret_keys()).take(sets.len()))
            .map(|(key, secret_key)| {
                let message = Root::repeat_byte(1);
                SignatureSet { key: *key, message, signature: scheme.sign(secret_key, message) }
            })
            .collect();
        for count in [4, 32, votes.len()] {
            let name = format!("verify, per vote of a batch of {count} on one message");
            measure(&name, count, || scheme.verify_batch(black_box(&votes[..count])));
        }
        measure("aggregate, per signature", sets.len(), || {
            black_box(scheme.aggregate(sets.iter().map(|set| &set.signature))).is_some()
        });
        let (vote, secret_key) = (votes[0], &builder.get_secret_keys()[0]);
        scheme.prepare_message(|| vote.message);
        measure("verify, with a prepared message", 1, || scheme.verify_batch(&[vote]));
        measure("verify two messages, one prepared", 1, || scheme.verify_batch(&[sets[1], vote]));
        measure("reject the first of 16 forged votes", 1, || {
            let mut batch = SignatureBatch::new(scheme);
            let add_forgery = |it: &SignatureSet| batch.add([&vote.key], it.message, &it.signature);
            let indices = Vec::from_iter(votes[1..17].iter().map(add_forgery));
            !batch.verify_claim(indices[0])
        });
        measure("sign and record, with a prepared message", 1, || {
            scheme.sign_and_record([secret_key], vote.message) == vote.signature
        });
        measure("verify again", 1, || scheme.verify(&vote.key, vote.message, &vote.signature));
        assert!(votes.iter().all(|vote| scheme.verify(&vote.key, vote.message, &vote.signature)));
        measure("aggregate, per verified signature", votes.len(), || {
            black_box(scheme.aggregate(votes.iter().map(|vote| &vote.signature))).is_some()
        });
        // Another committee in each run, so that its keys are not in the CPU's cache.
        let mut offset = 0;
        measure("sum a committee's keys, per key", validator_count / 32, || {
            offset += 1;
            let indices = (offset..keys.len() as u32).step_by(32);
            black_box(scheme.aggregate_keys(registry.iter_validator_keys(indices))).is_some()
        });

        for _ in 0..2 {
            builder.build_block(&BlockOptions::default())?;
        }
        let pre_state = (**builder.get_state()).clone();
        let block = builder.build_block(&BlockOptions::default())?.block;
        let start_time = Instant::now();
        apply_block(&mut pre_state.clone(), &block, builder.get_config(), true)?;
        println!("  apply a block whose signatures are all new: {:?}", start_time.elapsed());
        for (name, verify) in [("apply it again", true), ("apply it without signatures", false)] {
            measure(name, 1, || {
                apply_block(&mut pre_state.clone(), &block, builder.get_config(), verify).is_ok()
            });
        }
    }
    Ok(())
}
