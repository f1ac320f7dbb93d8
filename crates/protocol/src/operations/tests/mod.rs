mod delivery;

use std::ops::Range;

use cassowary_state::{BlockOptions, ChainBuilder, GenesisOptions};
use cassowary_storage::{ChainStore, MemoryDisk};
use cassowary_types::{
    Action, Decode, Gwei, Operation, Parameters, Role, Schedule, Slot, Subjects, Transfer, Upgrade,
};

use super::*;

const MIN_FEE: Gwei = Parameters::DEFAULT.min_operation_fee;
const PEERS: [PeerId; 2] = [PeerId(Root::repeat_byte(1)), PeerId(Root::repeat_byte(2))];

struct Fixture {
    builder: ChainBuilder,
    chain: Chain,
    operations: Operations,
    commands: Vec<NetworkCommand>,
    now: Timestamp,
}

impl Fixture {
    fn new(account_count: usize) -> Self {
        Self::with_schedule(account_count, Schedule::default())
    }

    fn with_schedule(account_count: usize, schedule: Schedule) -> Self {
        let builder = ChainBuilder::with_options(&GenesisOptions {
            parameters: Some(Parameters::DEFAULT),
            account_count,
            schedule,
            ..GenesisOptions::default()
        });
        let store =
            ChainStore::open(Arc::new(MemoryDisk::default()), builder.get_config()).unwrap();
        store.initialize(builder.get_anchor()).unwrap();
        let chain = Chain::open(builder.get_config().clone(), store).unwrap();
        let (operations, commands, now) = Default::default();
        Self { builder, chain, operations, commands, now }
    }

    fn sign_transfer(&self, account_index: u64, nonce: u64, fee: Gwei) -> SignedOperation {
        self.sign_amount(account_index, nonce, fee, 1)
    }

    fn sign_amount(
        &self,
        account_index: u64,
        nonce: u64,
        fee: Gwei,
        amount: Gwei,
    ) -> SignedOperation {
        let recipient = self.builder.derive_account_key(0);
        let action = Action::Transfer(Transfer { recipient, amount });
        let operation = self.builder.create_operation(account_index, action);
        self.builder.sign_as_account(account_index, Operation { nonce, fee, ..operation })
    }

    fn sign_exit(&self, indices: Range<u64>) -> SignedOperation {
        self.builder
            .sign_as_subjects(Action::Exit(Subjects::new(Role::Validator, indices).unwrap()))
    }

    fn submit(&mut self, operation: &SignedOperation) -> Result<(), OperationRefusal> {
        let operation = (Arc::new(operation.clone()), get_head_digest(&self.chain));
        let context = &mut Context { now: self.now, commands: &mut self.commands };
        self.operations.submit_operation(&self.chain, operation, context)
    }

    /// Runs jobs until no operation waits. Returns their number.
    fn run_jobs(&mut self) -> usize {
        let mut job_count = 0;
        loop {
            let context = &mut Context { now: self.now, commands: &mut self.commands };
            self.operations.poll(&self.chain, context).unwrap();
            let new_count = self.operations.take_jobs().map(|job| job.run()).count();
            if new_count == 0 && !self.operations.has_ready_operations() {
                return job_count;
            }
            job_count += new_count;
        }
    }

    fn take_published(&mut self) -> Vec<SignedOperation> {
        let decode = |command| match command {
            NetworkCommand::Publish { body, .. } => SignedOperation::from_ssz_bytes(&body).ok(),
            _ => None,
        };
        self.commands.drain(..).filter_map(decode).collect()
    }

    fn list_reported_peers(&self) -> Vec<PeerId> {
        let get_peer = |command: &NetworkCommand| match command {
            NetworkCommand::ReportPeer { peer, .. } => Some(*peer),
            _ => None,
        };
        self.commands.iter().filter_map(get_peer).collect()
    }

    fn select_operations(&self) -> Vec<SignedOperation> {
        self.operations
            .select_operations(self.chain.get_head_state(), self.chain.get_config())
            .to_vec()
    }

    /// Adds blocks with what the pool selects.
    fn propose_blocks(&mut self, slots: Range<Slot>) {
        for slot in slots {
            self.run_jobs();
            self.add_block(slot, self.select_operations());
        }
    }

    fn get_nonce(&self, account_index: u64) -> u64 {
        let key = self.builder.derive_account_key(account_index);
        self.chain.get_head_state().get_account(&key).map_or(0, |account| account.nonce)
    }

    fn add_block(&mut self, slot: Slot, operations: Vec<SignedOperation>) {
        let options = BlockOptions { slot: Some(slot), operations, ..BlockOptions::default() };
        let built = self.builder.build_block(&options).unwrap();
        self.now = self.builder.get_config().get_slot_start(slot);
        self.chain.import_block(built.block.clone(), slot, true).unwrap();
        self.chain.import_payload(&built.envelope).unwrap();
        self.chain.update_head().unwrap();
        self.operations.handle_block(&built.block);
        let context = &mut Context { now: self.now, commands: &mut self.commands };
        self.operations.refresh(&self.chain, context).unwrap();
    }
}

#[test]
fn pool_takes_only_what_the_account_can_pay_in_nonce_order() {
    use OperationRefusal::*;
    let mut fixture = Fixture::new(2);
    let balance = fixture.builder.get_state().get_account(&fixture.builder.derive_account_key(1));
    let half = balance.unwrap().balance / 2;
    let first = fixture.sign_amount(1, 0, MIN_FEE, half);
    let results = [
        fixture.sign_transfer(1, 1, MIN_FEE),
        first.clone(),
        first.clone(),
        fixture.sign_amount(1, 1, MIN_FEE, half),
        fixture.sign_transfer(1, 0, 2 * MIN_FEE - 1),
    ]
    .map(|operation| fixture.submit(&operation));
    assert!(matches!(
        results,
        [
            Err(NonceGap { nonce: 1, next_nonce: 0 }),
            Ok(()),
            Ok(()),
            Err(PooledCost { .. }),
            Err(ReplacementFee { min_fee, .. })
        ] if min_fee == 2 * MIN_FEE
    ));
    assert_eq!(fixture.take_published(), [first]);

    let replacement = fixture.sign_transfer(1, 0, 2 * MIN_FEE);
    fixture.submit(&replacement).unwrap();
    assert_eq!(fixture.select_operations(), [replacement]);
}

#[test]
fn flood_at_the_same_fee_excludes_no_other_sender_and_no_exit() {
    let flooder_count = (MAX_POOLED_OPERATIONS / MAX_OPERATIONS_PER_ACCOUNT) as u64;
    let mut fixture = Fixture::new(flooder_count as usize + 2);
    for account_index in 0..flooder_count {
        for nonce in 0..MAX_OPERATIONS_PER_ACCOUNT as u64 {
            fixture.submit(&fixture.sign_transfer(account_index, nonce, MIN_FEE)).unwrap();
        }
    }
    let excess = fixture.sign_transfer(0, MAX_OPERATIONS_PER_ACCOUNT as u64, 9 * MIN_FEE);
    assert_eq!(fixture.submit(&excess), Err(OperationRefusal::AccountLimit));
    let newcomer = fixture.sign_transfer(flooder_count, 0, MIN_FEE);
    let generous = fixture.sign_transfer(flooder_count + 1, 0, 2 * MIN_FEE);
    let exit = fixture.sign_exit(3..4);
    [&newcomer, &generous, &exit].into_iter().for_each(|it| fixture.submit(it).unwrap());
    assert_eq!(fixture.operations.pool.count_operations(), MAX_POOLED_OPERATIONS);
    assert_eq!(fixture.select_operations()[..2], [exit, generous]);

    // Each flooder gets one turn before the newcomer.
    let candidates = fixture.operations.pool.list_candidates();
    assert_eq!(*candidates[2 + flooder_count as usize], newcomer);
    let evicted = fixture.sign_transfer(flooder_count - 1, 63, MIN_FEE);
    assert_eq!(fixture.submit(&evicted), Err(OperationRefusal::PoolFull));
}

#[test]
fn free_operations_need_a_new_subject_and_leave_half_of_a_block() {
    let mut fixture = Fixture::new(1);
    (0..40).for_each(|index| fixture.submit(&fixture.sign_exit(index..index + 1)).unwrap());
    assert_eq!(fixture.submit(&fixture.sign_exit(5..9)), Err(OperationRefusal::NoNewSubject));
    (0..20).for_each(|it| fixture.submit(&fixture.sign_transfer(0, it, MIN_FEE)).unwrap());
    let selected = fixture.select_operations();
    let exit_count = selected.iter().filter(|it| it.message.is_signed_by_subjects()).count();
    assert_eq!((selected.len(), exit_count), (32, 16));
}

#[test]
fn gossip_is_forwarded_after_its_job_and_a_forger_costs_one_verification_a_slot() {
    let mut fixture = Fixture::new(2);
    let valid = [0, 1].map(|nonce| fixture.sign_transfer(0, nonce, MIN_FEE));
    for fee in MIN_FEE..MIN_FEE + 100 {
        let forged =
            SignedOperation { signature: valid[0].signature, ..fixture.sign_transfer(1, 0, fee) };
        fixture.operations.queue_operation(Some(PEERS[0]), forged);
    }
    // Neither a duplicate nor an operation that the state refuses is verified, or blamed on its sender.
    let unfunded = fixture.sign_transfer(9, 0, MIN_FEE);
    for operation in [&valid[0], &valid[0], &unfunded, &valid[1]] {
        fixture.operations.queue_operation(Some(PEERS[1]), operation.clone());
    }
    assert_eq!(fixture.run_jobs(), 3);
    assert_eq!(fixture.list_reported_peers(), []);
    assert_eq!(fixture.take_published(), valid);

    let operation = fixture.sign_transfer(1, 0, MIN_FEE);
    for (slot, expected_job_count) in [(1, 0), (2, 1)] {
        fixture.operations.queue_operation(Some(PEERS[0]), operation.clone());
        assert_eq!(fixture.run_jobs(), expected_job_count);
        fixture.add_block(slot, Vec::new());
    }
    // No state accepts an amount of 0.
    fixture.operations.queue_operation(Some(PEERS[0]), fixture.sign_amount(1, 1, MIN_FEE, 0));
    fixture.run_jobs();
    assert_eq!(fixture.list_reported_peers(), [PEERS[0]]);
}

#[test]
fn unverified_flood_is_bounded_and_keeps_another_peers_operation() {
    let fixture = Fixture::new(1);
    let (operation, mut queue) =
        (Arc::new(fixture.sign_transfer(0, 0, MIN_FEE)), UnverifiedOperations::default());
    queue.push(Some(PEERS[0]), operation.clone());
    for peer in (10..20).map(|byte| PeerId(Root::repeat_byte(byte))) {
        (0..3000).for_each(|_| queue.push(Some(peer), operation.clone()));
    }
    assert_eq!(queue.count_operations(), MAX_UNVERIFIED_BYTES / operation.ssz_bytes_len());
    assert!((0..11).any(|_| queue.pop().unwrap().origin == Some(PEERS[0])));
}

#[test]
fn reorganization_returns_included_operations_before_their_pooled_successors() {
    let mut fixture = Fixture::new(1);
    fixture.add_block(1, Vec::new());
    let other_branch = fixture.builder.clone();
    let deposit = fixture.builder.sign_operation(0, fixture.builder.build_deposits(0, 2, 32));
    let successor = fixture.sign_transfer(0, 1, MIN_FEE);
    // This node sees the deposit only in the block.
    fixture.add_block(2, vec![deposit.clone()]);
    fixture.submit(&successor).unwrap();
    assert_eq!(fixture.take_published(), fixture.select_operations());

    fixture.builder = other_branch;
    (3..6).for_each(|slot| fixture.add_block(slot, Vec::new()));
    assert_eq!(fixture.chain.get_head().slot, 5);
    fixture.run_jobs();
    let expected = [deposit, successor];
    assert_eq!(fixture.select_operations(), expected);
    assert_eq!(fixture.take_published(), expected);

    fixture.add_block(6, expected.into());
    fixture.run_jobs();
    assert_eq!(fixture.operations.pool.count_operations(), 0);
}

#[test]
fn expired_operation_takes_its_successors_out_of_the_pool() {
    let mut fixture = Fixture::new(1);
    let first = Operation { last_valid_epoch: 0, ..fixture.sign_transfer(0, 0, MIN_FEE).message };
    fixture.submit(&fixture.builder.sign_as_account(0, first)).unwrap();
    fixture.submit(&fixture.sign_transfer(0, 1, 9 * MIN_FEE)).unwrap();
    fixture.add_block(32, Vec::new());
    fixture.run_jobs();
    assert_eq!(
        (fixture.operations.pool.count_operations(), fixture.operations.pool.get_byte_count()),
        (0, 0)
    );
}

#[test]
fn upgrade_empties_the_pool_and_bans_nobody_for_the_old_domain() {
    let mut fixture = Fixture::with_schedule(1, Schedule::new(vec![Upgrade::new(256)]).unwrap());
    fixture.add_block(8190, Vec::new());
    let old = fixture.sign_transfer(0, 0, MIN_FEE);
    fixture.submit(&old).unwrap();
    fixture.now = fixture.builder.get_config().get_slot_start(8192);
    assert_eq!(fixture.submit(&old), Err(OperationRefusal::HeadBeforeUpgrade));

    fixture.add_block(8192, Vec::new());
    fixture.operations.queue_operation(Some(PEERS[0]), old);
    assert_eq!(fixture.run_jobs(), 1);
    assert_eq!(fixture.list_reported_peers(), []);
    assert_eq!(fixture.operations.pool.count_operations(), 0);
    let new = fixture.sign_transfer(0, 0, MIN_FEE);
    fixture.submit(&new).unwrap();
    assert_eq!(fixture.select_operations(), [new]);
}
