//! Nodes with and without the schedule of a chain that upgrades in epoch 256.

use std::sync::LazyLock;

use cassowary_state::GenesisOptions;
use cassowary_storage::Disk;
use cassowary_types::{
    Action, Domain, NetworkConfig, PayloadHeader, ProposerSlashing, Role, RulesProof, Schedule,
    SignedBeaconBlock, SignedRules, Subjects, TreeHash, TrustExpired, Upgrade, get_start_slot,
};

use super::*;
use crate::chain::ImportOutcome;
use crate::{Admission, Chain, Readiness, Slashing, StartOptions, WaitReason};

const UPGRADE_SLOT: Slot = 8192;
const MAX_PAYLOAD_BYTES: usize = 2000;
/// The withdrawal delay, plus the churn term of 64 validators.
const TRUST_PERIOD_EPOCHS: u64 = 16 + 3;

/// Has the blocks of the four epochs before the upgrade, and a builder whose head is the last.
static COMMON: LazyLock<(ChainBuilder, Vec<BuiltBlock>)> = LazyLock::new(|| {
    let parameters =
        [("max_payload_bytes", MAX_PAYLOAD_BYTES as u64), ("withdrawal_delay_epochs", 16)];
    let parameters = parameters.map(|(name, value)| (name.into(), value)).into();
    let schedule = Schedule::new(vec![Upgrade { parameters, ..Upgrade::new(256) }]).unwrap();
    let mut builder = ChainBuilder::with_options(&GenesisOptions {
        schedule,
        ..GenesisOptions::create_version_1()
    });
    let blocks = build_blocks(&mut builder, UPGRADE_SLOT - 128..UPGRADE_SLOT);
    (builder, blocks)
});

fn build_blocks(builder: &mut ChainBuilder, slots: impl Iterator<Item = Slot>) -> Vec<BuiltBlock> {
    let build =
        |slot| builder.build_block(&BlockOptions { slot: Some(slot), ..Default::default() });
    slots.map(build).collect::<Result<_, _>>().unwrap()
}

/// Returns the builder of the chain that upgrades, or of the one that does not.
fn create_builder(has_schedule: bool) -> ChainBuilder {
    let (builder, blocks) = &*COMMON;
    let schedule = builder.get_config().schedule.clone();
    let schedule = if has_schedule { schedule } else { Schedule::default() };
    let config = NetworkConfig { schedule, ..builder.get_config().clone() };
    ChainBuilder::from_anchor(1, config, &blocks.last().unwrap().to_anchor())
}

/// Returns a disk with the common blocks and then `blocks`.
fn create_disk(config: &NetworkConfig, blocks: &[BuiltBlock]) -> Arc<MemoryDisk> {
    let disk = Arc::<MemoryDisk>::default();
    let store = ChainStore::open(disk.clone(), config).unwrap();
    store.initialize(COMMON.0.get_anchor()).unwrap();
    let mut chain = Chain::open(config.clone(), store).unwrap();
    import_blocks(&mut chain, COMMON.1.iter().chain(blocks));
    disk
}

fn import_blocks<'a>(chain: &mut Chain, blocks: impl IntoIterator<Item = &'a BuiltBlock>) {
    for built in blocks {
        // A node that syncs stores states on the way.
        let import = chain.import_block(built.block.clone(), built.header.slot + 64, true).unwrap();
        assert_eq!(import.outcome, ImportOutcome::Imported, "slot {}", built.header.slot);
        assert_eq!(chain.import_payload(&built.envelope).unwrap(), ImportOutcome::Imported);
        chain.update_head().unwrap();
    }
}

/// Opens a node without keys at `slot`.
fn open_node(
    config: &NetworkConfig,
    disk: &Arc<MemoryDisk>,
    slot: Slot,
    trusted_epoch: u64,
) -> Result<Node, ProtocolError> {
    let keys = KeyStore::create(&MemoryDisk::default(), config, Vec::new(), 0).unwrap();
    open_node_with_keys(config, disk, keys, slot, trusted_epoch)
}

fn open_node_with_keys(
    config: &NetworkConfig,
    disk: &Arc<MemoryDisk>,
    keys: KeyStore,
    slot: Slot,
    trusted_epoch: u64,
) -> Result<Node, ProtocolError> {
    let store = ChainStore::open(disk.clone(), config).unwrap();
    let options = StartOptions { is_evidence_waived: true, trusted_epoch, ..Default::default() };
    Node::open(config.clone(), store, keys, options, config.get_slot_start(slot))
}

fn poll_slots(node: &mut Node, slots: std::ops::Range<Slot>) -> Result<(), ProtocolError> {
    slots
        .into_iter()
        .try_for_each(|slot| node.poll(node.get_chain().get_config().get_slot_start(slot)))
}

#[test]
fn late_node_drops_only_the_blocks_of_its_old_rules() {
    let (mut old, mut new) = (create_builder(false), create_builder(true));
    let old_blocks = build_long_branch(&mut old);
    let disk = create_disk(old.get_config(), &old_blocks);
    assert!(disk.list_files().unwrap().iter().any(|name| name.starts_with("summary-")));
    let mut node = open_node(new.get_config(), &disk, UPGRADE_SLOT + 100, 0).unwrap();
    assert_eq!(node.get_chain().get_head().root, new.get_head_root());
    assert!(!old_blocks.iter().any(|it| node.get_chain().get_store().has_block(it.root)));

    // The upgrade's first slot is skipped.
    let new_blocks = build_blocks(&mut new, UPGRADE_SLOT + 1..UPGRADE_SLOT + 130);
    import_blocks(node.get_chain_mut(), &new_blocks);
    drop(node);
    let node = open_node(new.get_config(), &disk, UPGRADE_SLOT + 130, 0).unwrap();
    assert_eq!(node.get_chain().get_head().root, new.get_head_root());
    assert_eq!(node.get_chain().get_finalized_anchor().state.get_version(), 3);
    drop(node);
    let error = open_node(old.get_config(), &disk, UPGRADE_SLOT + 130, 0).err().unwrap();
    assert!(matches!(error, ProtocolError::OtherSchedule(_)), "{error}");
    let node = open_node(new.get_config(), &disk, UPGRADE_SLOT + 130, 0).unwrap();
    assert_eq!(node.get_chain().get_head().root, new.get_head_root());
}

/// Keys that have used the old rules' justification as a source can vote on no other branch.
#[test]
fn removal_of_a_late_schedule_restores_what_the_old_rules_had_justified() {
    let (mut old, mut new) = (create_builder(false), create_builder(true));
    let old_blocks = build_blocks(&mut old, UPGRADE_SLOT..UPGRADE_SLOT + 40);
    assert_eq!(old.get_state().get_justified_checkpoint().epoch, 256);
    let disk = create_disk(old.get_config(), &old_blocks);
    let options = BlockOptions { participation: 0.2, ..Default::default() };
    for slot in [UPGRADE_SLOT + 40, UPGRADE_SLOT + 80] {
        let mut node = open_node(new.get_config(), &disk, slot, 0).unwrap();
        let new_blocks = Vec::from_iter((0..40).map(|_| new.build_block(&options).unwrap()));
        import_blocks(node.get_chain_mut(), &new_blocks);
        assert_eq!(node.get_chain().get_head().root, new.get_head_root());
        assert!(!old_blocks.iter().any(|it| node.get_chain().has_block(it.root)));
    }
    let node = open_node(old.get_config(), &disk, UPGRADE_SLOT + 80, 0).unwrap();
    assert_eq!(node.get_chain().get_head().root, old.get_head_root());
}

/// Returns a stalled branch that is long enough for a summary.
fn build_long_branch(builder: &mut ChainBuilder) -> Vec<BuiltBlock> {
    let options = BlockOptions { participation: 0.15, ..Default::default() };
    let block_count = crate::chain::limits::LONG_CHAIN_BLOCK_COUNT + 300;
    Vec::from_iter((0..block_count).map(|_| builder.build_block(&options).unwrap()))
}

#[test]
fn dropped_branch_stays_dropped_at_later_starts() {
    let (mut old, mut new) = (create_builder(false), create_builder(true));
    let old_blocks = build_long_branch(&mut old);
    let disk = create_disk(old.get_config(), &old_blocks);
    let slot = old.get_state().get_slot() + 128;
    let slots = (UPGRADE_SLOT + 100..slot).step_by(100);
    let mut node = open_node(new.get_config(), &disk, slot, slot / 32).unwrap();
    import_blocks(node.get_chain_mut(), &build_blocks(&mut new, slots));
    drop(node);
    let node = open_node(new.get_config(), &disk, slot + 4, slot / 32).unwrap();
    assert_eq!(node.get_chain().get_head().root, new.get_head_root());
    assert!(!old_blocks.iter().any(|it| node.get_chain().has_block(it.root)));
}

#[test]
fn removal_of_a_late_schedule_restores_the_dropped_blocks_after_a_summary() {
    let (mut old, mut new) = (create_builder(false), create_builder(true));
    let disk = create_disk(
        &old.get_config().clone(),
        &build_blocks(&mut old, UPGRADE_SLOT..UPGRADE_SLOT + 40),
    );
    let mut node = open_node(new.get_config(), &disk, UPGRADE_SLOT + 40, 0).unwrap();
    import_blocks(node.get_chain_mut(), &build_long_branch(&mut new));
    drop(node);
    assert!(disk.list_files().unwrap().iter().any(|name| name.starts_with("summary-")));
    let node = open_node(old.get_config(), &disk, new.get_state().get_slot(), 0).unwrap();
    assert_eq!(node.get_chain().get_head().root, old.get_head_root());
}

#[test]
fn votes_for_blocks_before_an_upgrade_need_no_replay() {
    let mut builder = create_builder(true);
    let blocks = build_blocks(&mut builder, UPGRADE_SLOT..UPGRADE_SLOT + 24);
    let disk = create_disk(builder.get_config(), &blocks);
    let mut node = open_node(builder.get_config(), &disk, UPGRADE_SLOT + 24, 0).unwrap();
    let (chain, call_count) = (node.get_chain_mut(), disk.get_call_count());
    let old_blocks = &COMMON.1[COMMON.1.len() - 32..];
    for built in old_blocks {
        chain.get_committee(built.root, built.header.slot).unwrap();
        chain.get_committee(built.root, UPGRADE_SLOT + 23).unwrap();
    }
    assert_eq!(disk.get_call_count(), call_count);
    // Only a shuffling that is two epochs after its block needs a state.
    chain.get_committee(old_blocks[8].root, UPGRADE_SLOT + 32).unwrap();
    assert!(disk.get_call_count() > call_count);
}

/// Returns what a node of the chain of `builder` offers two slots into the upgrade's epoch.
fn create_signed_rules(mut builder: ChainBuilder, sync_participation: f64) -> SignedRules {
    let options = BlockOptions { sync_participation, ..Default::default() };
    let blocks = [(); 2].map(|()| builder.build_block(&options).unwrap());
    let disk = create_disk(builder.get_config(), &blocks);
    let mut node = open_node(builder.get_config(), &disk, UPGRADE_SLOT + 1, 0).unwrap();
    poll_slots(&mut node, UPGRADE_SLOT + 1..UPGRADE_SLOT + 2).unwrap();
    let commands = node.take_commands();
    assert!(commands.iter().any(|command| matches!(command, NetworkCommand::SetEpoch(256))));
    let find_rules = |command| match command {
        NetworkCommand::SetSignedRules(bytes) => SignedRules::from_ssz_bytes(&bytes).ok(),
        _ => None,
    };
    commands.into_iter().find_map(find_rules).unwrap()
}

#[test]
fn node_withholds_its_head_only_for_other_rules_that_its_sync_committee_has_signed() {
    for has_schedule in [false, true] {
        let (own, mut other) = (create_builder(has_schedule), create_builder(!has_schedule));
        let valid = create_signed_rules(other.clone(), 1.0);
        let mut forged_signature = valid.clone();
        forged_signature.sync_aggregate.sync_committee_bits.set(0, false).unwrap();
        let own_rules = create_signed_rules(own.clone(), 1.0);
        let foreign_branch = SignedRules { proof: valid.proof.clone(), ..own_rules.clone() };
        let parent = other.build_block(&BlockOptions::default()).unwrap();
        let options = BlockOptions { sync_participation: 0.45, ..Default::default() };
        let minority = SignedRules {
            header: parent.header,
            sync_aggregate: other
                .build_block(&options)
                .unwrap()
                .block
                .message
                .body
                .sync_aggregate
                .clone(),
            proof: RulesProof::new(&parent.field_roots),
        };

        let (config, slot) = (own.get_config(), UPGRADE_SLOT + 2);
        let mut node = open_node(config, &create_disk(config, &[]), slot, 0).unwrap();
        let cases = [own_rules, foreign_branch, minority, forged_signature, valid];
        for (index, rules) in cases.iter().enumerate() {
            let event = NetworkEvent::SignedRules(rules.as_ssz_bytes().into());
            node.handle_event(event, config.get_slot_start(slot)).unwrap();
            let is_withheld = matches!(
                node.get_readiness(),
                Readiness::Waiting {
                    reason: WaitReason::OtherRules { slot: UPGRADE_SLOT, .. },
                    ..
                }
            );
            assert_eq!(is_withheld, index == cases.len() - 1, "case {index}");
        }
        poll_slots(&mut node, slot..slot + 40).unwrap();
        assert!(node.get_snapshot().is_none());
    }
}

/// Returns a node with the keys `indices` that has got a majority's header of the other schedule.
fn open_node_beside_other_rules(has_schedule: bool, indices: std::ops::Range<u32>) -> Node {
    let builder = create_builder(has_schedule);
    let (config, slot) = (builder.get_config(), UPGRADE_SLOT + 2);
    let secret_keys = builder.get_secret_keys();
    let keys = indices
        .map(|index| ValidatorKey { index, secret_key: secret_keys[index as usize].clone() });
    let keys = KeyStore::create(&MemoryDisk::default(), config, keys.collect(), 0).unwrap();
    let mut node = open_node_with_keys(config, &create_disk(config, &[]), keys, slot, 0).unwrap();
    let rules = create_signed_rules(create_builder(!has_schedule), 0.9).as_ssz_bytes();
    node.handle_event(NetworkEvent::SignedRules(rules.into()), config.get_slot_start(slot))
        .unwrap();
    node
}

/// Runs `nodes` in `slots`, with each other's gossip if `are_connected`. Returns whether the first has voted.
fn run_nodes(nodes: &mut [Node], slots: std::ops::Range<Slot>, are_connected: bool) -> bool {
    let (config, mut has_voted) = (nodes[0].get_chain().get_config().clone(), false);
    for now in slots.flat_map(|slot| (0..12).map(move |twelfths| (slot, twelfths))) {
        let now = config.get_slot_time(now.0, now.1);
        for sender in 0..nodes.len() {
            nodes[sender].poll(now).unwrap();
            nodes[sender].update_head().unwrap();
            for command in nodes[sender].take_commands() {
                let NetworkCommand::Publish { topic, body } = command else { continue };
                has_voted |= sender == 0
                    && matches!(topic, Topic::SubnetVote(_))
                    && !crate::votes::is_presence(topic, &body);
                let event =
                    NetworkEvent::Gossip { id: MessageId(0), peer: get_peer(0), topic, body };
                for index in (0..nodes.len()).filter(|index| are_connected && *index != sender) {
                    nodes[index].handle_event(event.clone(), now).unwrap();
                }
            }
        }
    }
    has_voted
}

#[test]
fn node_beside_other_rules_signs_only_while_a_majority_is_on_its_chain() {
    for has_schedule in [false, true] {
        let nodes = &mut [0..20, 20..40].map(|it| open_node_beside_other_rules(has_schedule, it));
        let mut slot = UPGRADE_SLOT + 2;
        let has_voted = [(40, false), (160, true), (32, true), (130, false), (40, false)].map(
            |(slot_count, are_connected)| {
                slot += slot_count;
                run_nodes(nodes, slot - slot_count..slot, are_connected)
            },
        );
        assert_eq!(has_voted, [false, true, true, true, false], "has_schedule {has_schedule}");
        assert!(nodes[0].get_snapshot().is_none());
    }
}

#[test]
fn replayed_header_of_a_withdrawn_upgrade_does_not_stop_finality() {
    let nodes = &mut [0..21, 21..42, 42..64].map(|it| open_node_beside_other_rules(false, it));
    run_nodes(nodes, UPGRADE_SLOT + 2..UPGRADE_SLOT + 162, true);
    let finalized = nodes[0].get_snapshot().unwrap().finalized.checkpoint;
    assert!(get_start_slot(finalized.epoch) > UPGRADE_SLOT);
}

#[test]
fn block_that_an_earlier_release_cannot_decode_is_not_forwarded_before_the_upgrade() {
    let (builder, slot) = (COMMON.0.clone(), UPGRADE_SLOT - 1);
    let mut chain =
        Chain::open(builder.get_config().clone(), create_store(Arc::default(), &builder)).unwrap();
    let (last, earlier) = COMMON.1.split_last().unwrap();
    import_blocks(&mut chain, earlier);
    let exit = Action::Exit(Subjects::new(Role::Validator, [1]).unwrap());
    let mut messages = [(); 2].map(|()| last.block.message.clone());
    messages[0].body.operations.push(builder.sign_as_subjects(exit)).unwrap();
    messages[1].body.parent_signature = Some(earlier[earlier.len() - 1].block.signature);
    for message in messages {
        let proposer = message.proposer_index as u32;
        let signature = builder.sign([proposer], Domain::for_block(slot), message.tree_hash_root());
        assert!(!chain.has_expected_proposer(&SignedBeaconBlock { message, signature }, slot));
    }
    assert!(chain.has_expected_proposer(&last.block, slot));
    import_blocks(&mut chain, [last]);
    let first = build_blocks(&mut builder.clone(), [UPGRADE_SLOT].into_iter()).remove(0).block;
    assert!(first.message.body.parent_signature.is_some());
    chain.get_state(last.root, UPGRADE_SLOT).unwrap();
    assert!(chain.has_expected_proposer(&first, UPGRADE_SLOT));
}

#[test]
fn proposers_of_version_3_repeat_the_parents_signature_and_send_evidence_compactly() {
    let nodes = &mut [0..32, 32..64].map(|it| open_node_beside_other_rules(true, it));
    let (mut builder, slot) = (create_builder(true), UPGRADE_SLOT + 162);
    run_nodes(nodes, UPGRADE_SLOT + 2..slot, true);
    builder.build_blocks(1).unwrap();
    let body =
        builder.build_attester_slashing(&[5]).encode_message(builder.get_state().get_rules());
    assert!(cassowary_history::is_compact_message(&body));
    let now = builder.get_config().get_slot_start(slot);
    assert!(nodes[0].submit_slashing(Topic::AttesterSlashing, body.into(), now).unwrap());
    run_nodes(nodes, slot..slot + 3, true);
    for chain in nodes.iter().map(Node::get_chain) {
        assert!(!chain.get_head_state().is_slashable(5));
        let read_block = |root| chain.get_store().read_block(root).unwrap().unwrap();
        let head = read_block(chain.get_head().root).message.clone();
        assert!(head.slot > slot);
        assert_eq!(head.body.parent_signature, Some(read_block(head.parent_root).signature));
    }
    // A block that is not the first of its slot takes another path.
    let chain = nodes[1].get_chain();
    let block = chain
        .iter_blocks(slot)
        .filter_map(|it| chain.get_store().read_block(it.1).unwrap())
        .find(|it| !it.message.body.attester_slashings.is_empty())
        .unwrap();
    let (body, now) = (cassowary_history::encode_block_message(&block), now + 3 * SLOT_DURATION);
    assert!(cassowary_history::is_compact_message(&body));
    assert_eq!(nodes[1].submit(Topic::Block, body.into(), now).unwrap(), Admission::Ignored);
}

#[test]
fn evidence_travels_only_in_the_form_of_the_heads_version() {
    let mut builder = create_builder(true);
    let (config, slashing) = (builder.get_config().clone(), builder.build_attester_slashing(&[5]));
    let blocks = builder.build_blocks(1).unwrap();
    let forms = [slashing.as_ssz_bytes(), slashing.encode_message(builder.get_state().get_rules())];
    for (block_count, expected) in forms.iter().enumerate() {
        for body in &forms {
            let (disk, slot) = (create_disk(&config, &blocks[..block_count]), UPGRADE_SLOT + 1);
            let (mut node, now) =
                (open_node(&config, &disk, slot, 0).unwrap(), config.get_slot_start(slot));
            assert!(
                node.submit_slashing(Topic::AttesterSlashing, body.clone().into(), now).unwrap()
            );
            node.poll(now).unwrap();
            let published = node.take_commands().into_iter().filter_map(|command| match command {
                NetworkCommand::Publish { topic: Topic::AttesterSlashing, body } => Some(body),
                _ => None,
            });
            assert_eq!(Vec::from_iter(published), [&expected[..]], "{block_count} blocks");
        }
    }
}

#[test]
fn payload_limit_applies_from_the_first_slot_of_the_upgrade() {
    let builder = &COMMON.0;
    let store = ChainStore::open(create_disk(builder.get_config(), &[]), builder.get_config());
    let mut chain = Chain::open(builder.get_config().clone(), store.unwrap()).unwrap();
    let parent = builder.fork_at(COMMON.1[COMMON.1.len() - 2].state.clone());
    for (slot, payload_bytes, is_valid) in [
        (UPGRADE_SLOT - 1, MAX_PAYLOAD_BYTES + 1, true),
        (UPGRADE_SLOT, MAX_PAYLOAD_BYTES + 1, false),
        (UPGRADE_SLOT + 1, MAX_PAYLOAD_BYTES, true),
    ] {
        let options = BlockOptions { slot: Some(slot), payload_bytes, ..Default::default() };
        let built = parent.clone().build_block(&options).unwrap();
        chain.import_block(built.block, slot, true).unwrap();
        let header = PayloadHeader::from_envelope_bytes(&built.envelope.encode()).unwrap();
        for outcome in
            [chain.verify_payload_header(&header), chain.import_payload(&built.envelope).unwrap()]
        {
            assert_eq!(outcome == ImportOutcome::Imported, is_valid, "slot {slot}: {outcome:?}");
        }
    }
}

#[test]
fn trust_expires_only_while_the_clock_is_beyond_the_period() {
    let config = COMMON.0.get_config();
    let disk = create_disk(config, &[]);
    let poll_at = |epoch, trusted_epoch| {
        let slot = get_start_slot(epoch);
        poll_slots(&mut open_node(config, &disk, slot, trusted_epoch)?, slot..slot + 1)
    };
    // The finalized checkpoint precedes the upgrade, from which its age counts.
    let expiry_epoch = 256 + TRUST_PERIOD_EPOCHS;
    poll_at(expiry_epoch, 0).unwrap();
    let expected = TrustExpired { trusted_epoch: 253, expiry_epoch, epoch: expiry_epoch + 1 };
    let result = poll_at(expiry_epoch + 1, 0);
    assert!(matches!(result, Err(ProtocolError::TrustExpired(it)) if it == expected), "{result:?}");
    poll_at(1000 + TRUST_PERIOD_EPOCHS, 1000).unwrap();
    poll_at(1001 + TRUST_PERIOD_EPOCHS, 1000).unwrap_err();

    let mut node = open_node(config, &disk, UPGRADE_SLOT, 0).unwrap();
    let pause_slot = get_start_slot(expiry_epoch - 1);
    poll_slots(&mut node, UPGRADE_SLOT..pause_slot).unwrap();
    let built = build_blocks(&mut create_builder(true), [UPGRADE_SLOT].into_iter()).remove(0);
    // A pause or a wrong clock, which is then corrected.
    let late_slot = pause_slot + get_start_slot(TRUST_PERIOD_EPOCHS);
    for (slot, is_expired) in [(late_slot, true), (pause_slot, false)] {
        let (id, peer, body) = (MessageId(0), get_peer(0), built.block.as_ssz_bytes().into());
        let event = NetworkEvent::Gossip { id, peer, topic: Topic::Block, body };
        node.handle_event(event, config.get_slot_start(slot)).unwrap();
        poll_slots(&mut node, slot..slot + 20).unwrap();
        assert_eq!(node.get_chain().has_block(built.root), !is_expired);
        let readiness = node.get_readiness();
        let is_waiting =
            matches!(readiness, Readiness::Waiting { reason: WaitReason::TrustExpired { .. }, .. });
        assert_eq!(is_waiting, is_expired, "{readiness:?}");
    }
}

#[test]
fn evidence_crosses_an_upgrade_and_bans_nobody_before_it() {
    let (mut old, mut new) = (create_builder(false), create_builder(true));
    let early_slashing = new.build_proposer_slashing(3);
    let config = new.get_config().clone();
    let disk = create_disk(&config, &[]);
    let mut node = open_node(&config, &disk, UPGRADE_SLOT - 1, 0).unwrap();
    let submit = |node: &mut Node, slashing: &ProposerSlashing, slot| {
        let body = slashing.as_ssz_bytes().into();
        node.submit(Topic::ProposerSlashing, body, config.get_slot_start(slot)).unwrap()
    };
    // A validator signs for a future slot, in the domain of either schedule.
    let [_, new_blocks] =
        [&mut old, &mut new].map(|it| build_blocks(it, [UPGRADE_SLOT].into_iter()));
    for builder in [&old, &new] {
        let slashing = builder.build_proposer_slashing(4);
        assert_eq!(submit(&mut node, &slashing, UPGRADE_SLOT - 1), Admission::Ignored);
    }
    import_blocks(node.get_chain_mut(), &new_blocks);
    let proposer_slashings = vec![early_slashing, new.build_proposer_slashing(4)];
    for slashing in &proposer_slashings {
        assert_eq!(submit(&mut node, slashing, UPGRADE_SLOT), Admission::Accepted);
    }
    let built =
        new.build_block(&BlockOptions { proposer_slashings, ..Default::default() }).unwrap();
    import_blocks(node.get_chain_mut(), [&built]);
    assert!([3, 4].iter().all(|index| !built.state.is_slashable(*index)));
}
