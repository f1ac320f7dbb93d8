//! The checks of a run at chain version 2.

use cassowary_state::{ChainBuilder, GenesisOptions};
use cassowary_types::Parameters;

use super::*;
use crate::checker::ledger::{LedgerSample, sum_balances};

const TRANSFER: &str =
    "ledger = { upgrade_epochs = [0] }\noperation = [{ kind = 'transfer', slot = 2, count = 1 }]";

#[test]
fn money_that_appears_or_is_misreported_is_a_violation() {
    let options = GenesisOptions {
        parameters: Some(Parameters::DEFAULT),
        account_count: 2,
        ..Default::default()
    };
    let mut builder = ChainBuilder::with_options(&options);
    builder.build_blocks(100).unwrap();
    let sample = sum_balances(builder.get_state(), builder.get_state().compute_supply().unwrap());
    let create_fixture = |change: fn(&mut LedgerSample)| {
        let (mut fixture, mut later) = (Fixture::new(""), LedgerSample { slot: 200, ..sample });
        change(&mut later);
        [sample, later]
            .into_iter()
            .for_each(|it| fixture.add(0, 9.0, Observation::Ledger(it.into())));
        fixture
    };
    create_fixture(|_| {}).assert_passes();
    create_fixture(|it| it.reported.escrow += 1)
        .assert_violates(Promise::Supply, "escrow is reported");
    create_fixture(|it| (it.reported.accounts, it.sums[0]) = (it.sums[0] + 1, it.sums[0] + 1))
        .assert_violates(Promise::Supply, "were issued");
    create_fixture(|it| {
        (it.reported.genesis, it.reported.rewards) =
            (it.reported.genesis - 1, it.reported.rewards + 1)
    })
    .assert_violates(Promise::Supply, "the issuance changed");
}

#[test]
fn operation_must_be_submitted_and_included_exactly_once() {
    let mut fixture = Fixture::new(TRANSFER);
    fixture.assert_violates(Promise::Coverage, "took 0 of 1 operations");
    fixture.add(0, 2.5, Observation::OperationSubmitted(7));
    fixture.assert_violates(Promise::Progress, "no block of the final chain includes");
    let include_operation = |fixture: &mut Fixture, run_slot| {
        for record in &mut fixture.records {
            if let Observation::BlockSummary(block) = &mut record.observation {
                block.operation_tags.extend((block.slot == HISTORY_SLOTS + run_slot).then_some(7));
            }
        }
    };
    include_operation(&mut fixture, 3);
    fixture.assert_passes();
    include_operation(&mut fixture, 9);
    fixture.assert_violates(Promise::Supply, "include the same operation");
}

#[test]
fn default_memory_limit_follows_the_validator_count() {
    let create_fixture = |peak_mib: u64| {
        let mut fixture = Fixture::new("");
        let sample = LedgerSample { activated_count: 2_000_000, ..Default::default() };
        fixture.add(0, 9.0, Observation::Ledger(sample.into()));
        let usage = UsageSample { pss_kib: 1, peak_rss_kib: peak_mib << 10, cpu_ms: 0 };
        fixture.add(1, 20.0, Observation::Usage(usage));
        fixture
    };
    create_fixture(502).assert_passes();
    create_fixture(503).assert_violates(Promise::P7, "its limit is 502 MiB");
}
