//! Searches the model of the majority rule for two finalized branches and for a halt, with late votes and every
//! kind of change. It takes minutes and several GiB.
//!
//! `cargo run --release -p cassowary-state --example majority_model`

#[path = "../tests/majority_model/branch.rs"]
#[expect(dead_code, reason = "only the tests search the weakened rules")]
mod branch;
#[path = "../tests/majority_model/search.rs"]
mod search;

use self::branch::Rule;
use self::search::{Outcome, Setup, search_conflict, search_halt};

fn main() {
    let conflict: fn(Rule, Setup) -> Outcome = search_conflict;
    let halt: fn(Rule, Setup) -> Outcome = |rule, setup| search_halt(rule, setup, true);
    for (name, search, stakes, active_count, max_change_count) in [
        ("halt", halt, [3, 4, 3, 12], 3, 3),
        ("halt", halt, [2, 2, 2, 3], 4, 3),
        ("conflict", conflict, [2, 1, 6, 0], 2, 2),
        ("conflict", conflict, [4, 3, 3, 0], 3, 2),
        ("conflict", conflict, [2, 1, 6, 18], 2, 2),
    ] {
        let is_allowed = |_: &_| true;
        let setup =
            Setup { stakes, active_count, max_change_count, has_late_votes: true, is_allowed };
        for rule in [Rule::Version2, Rule::Version3] {
            let Outcome { state_count, has_violation } = search(rule, setup);
            let result = if has_violation { "found" } else { "none" };
            println!(
                "{name}, {rule:?}, stakes {stakes:?}, {max_change_count} changes: {result} in {state_count} states"
            );
        }
    }
}
