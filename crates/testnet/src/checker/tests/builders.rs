//! The checks of a run with a hostile builder.

use super::*;
use crate::devnet::scenario::{NodeClass, Role};
use crate::hostile::builder::BuilderBehaviour;

const BUILDER: usize = 4;

/// The builder attacks the block of run slot 9, and nodes relay `seal_count` of its seals.
fn create_fixture(behaviour: BuilderBehaviour, seal_count: usize) -> Fixture {
    add_attack(Fixture::new(""), behaviour, seal_count)
}

fn add_attack(mut fixture: Fixture, behaviour: BuilderBehaviour, seal_count: usize) -> Fixture {
    let mut scenario = fixture.plan.scenario.clone();
    let mut class = NodeClass::new(Role::Builder, 1);
    class.builder_behaviours.push(behaviour);
    scenario.classes.push(class);
    fixture.plan = Plan::new(scenario, fixture.plan.hosts.clone(), 9000).unwrap();
    let root = get_head(9).root;
    fixture.add(BUILDER, -1.0, Observation::Started);
    fixture.add(BUILDER, 9.1, Observation::BuilderAttack { root, behaviour });
    (0..seal_count).for_each(|_| fixture.add(BUILDER, 9.2, Observation::SealRelayed(root)));
    fixture
}

#[test]
fn attack_takes_effect_only_if_nodes_relay_and_open_its_seals() {
    use BuilderBehaviour::*;
    let stored = Some(Observation::Payload(get_head(9).root));
    for (behaviour, seal_count, outcome) in [
        (WithheldKey, 1, None),
        (WrongParity, 1, Some(Observation::InvalidSeals { count: 1 })),
        (PartialKey, 1, stored.clone()),
        (SeveralSeals, 2, stored),
    ] {
        let [mut unrelayed, mut relayed] =
            [seal_count - 1, seal_count].map(|count| create_fixture(behaviour, count));
        if let Some(outcome) = outcome {
            relayed.assert_violates(Promise::Coverage, "attack of a builder took effect");
            relayed.add(1, 9.5, outcome.clone());
            unrelayed.add(1, 9.5, outcome);
        }
        relayed.assert_passes();
        unrelayed.assert_violates(Promise::Coverage, "attack of a builder took effect");
    }
}

#[test]
fn stored_withheld_payload_and_lasting_split_are_violations() {
    let mut fixture = create_fixture(BuilderBehaviour::WithheldKey, 1);
    fixture.add(1, 9.5, Observation::Payload(get_head(9).root));
    fixture.assert_violates(Promise::P1, "a node stored a payload");
    let mut fixture = create_fixture(BuilderBehaviour::WithheldKey, 1);
    fixture.remove_records(1, 10..13);
    fixture.assert_violates(Promise::P5, "heads differed for 3.");
}

#[test]
fn only_a_partition_excuses_a_split() {
    let mut fixture = add_attack(Fixture::with_fault(PARTITION), BuilderBehaviour::WithheldKey, 1);
    fixture.remove_records(1, 10..16);
    fixture.assert_passes();
    fixture.remove_records(1, 3..6);
    fixture.assert_violates(Promise::P5, "heads differed for 3.");
}
