//! The pass over all balances, which skips the hysteresis of most chunks.

use super::*;

fn change_balances(builder: &mut ChainBuilder, indices: &[usize], delta: i64) {
    *builder =
        edit_state(builder, |state| indices.iter().for_each(|it| state.change_balance(*it, delta)));
}

/// Separate scalar passes over all balances have computed the expected roots.
#[test]
fn rewards_leak_and_hysteresis_in_some_of_several_chunks_reach_fixed_roots() {
    let roots = [None, Some(PARAMETERS)].map(|parameters| {
        let options = GenesisOptions { parameters, ledger_version: 2, ..create_options(2600) };
        let mut builder = ChainBuilder::with_options(&options);
        let get_weights = |builder: &ChainBuilder| {
            [511, 1024, 2599].map(|index| builder.get_state().get_vote_weight(index) / INCREMENT)
        };
        let options = BlockOptions {
            participation: 0.9,
            late_fraction: 0.1,
            sync_participation: 0.7,
            ..Default::default()
        };
        (0..96).for_each(|_| _ = builder.build_block(&options).unwrap());
        // The last two cross the threshold only through their penalties.
        change_balances(&mut builder, &[511], -3 * INCREMENT as i64);
        change_balances(&mut builder, &[1024, 2599], -249_700_000);
        (0..9).for_each(|_| build_epoch_with(&mut builder, |index| index % 5 < 3));
        assert_eq!(get_weights(&builder), [29, 31, 31]);
        (0..4).for_each(|_| build_epoch_with(&mut builder, |_| true));
        change_balances(&mut builder, &[511, 2599], 3 * INCREMENT as i64);
        build_epoch_with(&mut builder, |_| true);
        assert_eq!(get_weights(&builder), [32, 31, if parameters.is_some() { 32 } else { 34 }]);
        builder.get_state().compute_root().to_string()
    });
    assert_eq!(
        roots,
        [
            "0xcce8881badc4603b29f5c5f52756125e8b85c7a4f8a3a7bc70825c7a44e3a3e8",
            "0xaca9fec42269fd8b817a4e3566eb746baedd4c4acadc5499f3fe4599222f1b81"
        ]
    );
}
