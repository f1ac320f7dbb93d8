use clap::Parser;

use super::*;

fn run_command_line(arguments: &str, thread_count: usize) -> Result<PropagationReport> {
    let options =
        PropagationOptions::try_parse_from(["test"].into_iter().chain(arguments.split(' ')))?;
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    pool.install(|| measure_propagation(&options))
}

#[test]
fn report_depends_on_the_seed_and_not_on_the_threads() -> Result<()> {
    let create_json = |seed, thread_count| -> Result<String> {
        let arguments =
            format!("--nodes 48 --payload-kib 91 --slots 1 --warm-up-slots 2 --seed {seed}");
        Ok(serde_json::to_string(&run_command_line(&arguments, thread_count)?)?)
    };
    let expected = create_json(1, 1)?;
    assert_eq!(create_json(1, 3)?, expected);
    assert_ne!(create_json(2, 1)?, expected);
    Ok(())
}

#[test]
fn every_honest_node_gets_a_full_head_among_faulty_relays() -> Result<()> {
    for fault in ["--silent-percent 20", "--lying-percent 20", "--killed-percent 10"] {
        let measure_size = |warm_up_slot_count: u16| -> Result<_> {
            let arguments = format!(
                "--nodes 60 --payload-kib 200 --slots 2 --warm-up-slots {warm_up_slot_count} {fault}"
            );
            Ok(run_command_line(&arguments, 2)?.sizes.remove(0))
        };
        let size = measure_size(2)?;
        for latency in [size.block, size.reveal_to_stored, size.reveal_to_full_head] {
            assert_eq!(latency.measured_ms.missing_count, 0, "{fault}");
            assert!(latency.measured_ms.p50 >= latency.bound_ms.p50, "{fault}: {latency:?}");
        }
        // Until all four builders have trees, their route frames distort the count.
        let size = measure_size(5)?;
        assert!(size.received_copies >= 0.9, "{fault}: {} copies", size.received_copies);
    }
    Ok(())
}

#[test]
fn options_beyond_their_limits_are_refused() {
    for (arguments, expected) in [
        ("--nodes 3", "--nodes is 3"),
        ("--payload-kib 91,20000", "--payload-kib has 20000"),
        ("--slots 0", "--slots is 0"),
        ("--silent-percent 40 --killed-percent 40", "80% of the nodes"),
    ] {
        let error = run_command_line(arguments, 1).expect_err(arguments).to_string();
        assert!(error.starts_with(expected), "{error}");
    }
}

#[test]
fn large_block_takes_a_few_transfer_times() -> Result<()> {
    let arguments = "--nodes 48 --links uniform --payload-kib 1 --block-bytes 250000 --slots 1 --warm-up-slots 1";
    let block = run_command_line(arguments, 2)?.sizes.remove(0).block;
    // One copy takes 40 ms of an uplink, so the proposer's 30 take 1,200.
    assert!(block.measured_ms.max < 1000.0, "{block:?}");
    Ok(())
}
