use super::*;

/// An item is its own cost.
type Budget = FairBudget<u32, usize>;

fn create_budget(capacity: usize, established_keys: &[u32]) -> Budget {
    let mut budget = Budget::new(capacity, 4096);
    established_keys.iter().for_each(|key| budget.set_priority(*key, PeerPriority::Established));
    budget
}

fn push_items(budget: &mut Budget, items: impl IntoIterator<Item = (u32, usize)>) {
    items.into_iter().for_each(|(key, cost)| assert_eq!(budget.push(key, cost), None));
}

/// Serves `item_count` items, queues each again, and returns the charges by key.
fn serve_items(budget: &mut Budget, item_count: usize) -> BTreeMap<u32, usize> {
    let mut charges = BTreeMap::new();
    for _ in 0..item_count {
        let (key, cost) = budget.pop().unwrap();
        budget.charge(key, cost);
        *charges.entry(key).or_default() += cost;
        push_items(budget, [(key, cost)]);
    }
    charges
}

#[test]
fn keys_get_equal_amounts_whatever_their_item_costs_and_priority() {
    let mut budget = create_budget(usize::MAX, &[0, 1, 2]);
    push_items(&mut budget, [(0, 1), (1, 10), (2, 100), (3, 7)].repeat(2));
    let charges = serve_items(&mut budget, 100_000);
    assert_eq!(charges.len(), 4);
    assert!(charges.values().all(|amount| amount.abs_diff(charges[&0]) <= 200), "{charges:?}");
}

#[test]
fn a_single_key_gets_everything_and_an_idle_key_saves_up_nothing() {
    for established_keys in [&[][..], &[0], &[1], &[0, 1]] {
        let mut budget = create_budget(usize::MAX, established_keys);
        push_items(&mut budget, [(0, 10)]);
        assert_eq!(serve_items(&mut budget, 1000)[&0], 10_000);
        push_items(&mut budget, [(1, 10)]);
        assert!(serve_items(&mut budget, 100)[&0].abs_diff(500) <= 10);
    }
}

#[test]
fn any_number_of_new_keys_leaves_half_to_an_established_key() {
    let mut budget = create_budget(usize::MAX, &[0]);
    push_items(&mut budget, (0..1000).rev().map(|key| (key, 10)));
    assert_eq!(serve_items(&mut budget, 20)[&0], 100);
}

#[test]
fn keys_that_are_replaced_after_each_item_do_not_starve_a_new_key() {
    let mut budget = create_budget(usize::MAX, &[]);
    push_items(&mut budget, (0..4).map(|key| (key, 10)));
    let mut served_count = 0;
    for next_key in 4..404 {
        let (key, cost) = budget.pop().unwrap();
        budget.charge(key, cost);
        if key == 0 {
            served_count += 1;
        } else {
            budget.remove(key);
        }
        push_items(&mut budget, [(if key == 0 { 0 } else { next_key }, cost)]);
    }
    assert!(served_count >= 80, "{served_count}");
    assert_eq!(budget.accounts.len(), 4);
}

#[test]
fn new_keys_that_never_release_leave_capacity_to_established_keys() {
    let mut budget = create_budget(1000, &[0, 1]);
    let mut hold_items = |items: Vec<(u32, usize)>| {
        push_items(&mut budget, items);
        while let Some((key, cost)) = budget.pop() {
            budget.hold(key, cost);
        }
        budget.get_held_amount()
    };
    assert_eq!(hold_items((2..200).map(|key| (key, 10)).collect()), 500);
    assert_eq!(hold_items(vec![(0, 10); 100]), 750);
    assert_eq!(hold_items(vec![(1, 10)]), 760);
    budget.release(0, 250);
    assert_eq!(budget.peek(), Some((0, &10)));
}

#[test]
fn a_removed_key_holds_its_amount_until_it_is_released() {
    let mut budget = create_budget(100, &[]);
    push_items(&mut budget, [(0, 1), (1, 2)]);
    budget.hold(0, 60);
    assert_eq!(budget.remove(0), [1]);
    assert_eq!(budget.pop(), None);
    budget.release(0, 60);
    assert_eq!(budget.pop(), Some((1, 2)));
    assert!(!budget.accounts.contains_key(&0));
}

#[test]
fn a_full_queue_drops_from_the_longest_queue_of_the_larger_group() {
    let mut budget = Budget::new(usize::MAX, 6);
    budget.set_priority(0, PeerPriority::Established);
    push_items(&mut budget, [(1, 1), (2, 2), (2, 3), (3, 4), (4, 5), (5, 6)]);
    assert_eq!(budget.push(0, 7), Some((2, 3)));
    assert_eq!(budget.push(0, 8), Some((5, 6)));
    assert_eq!(budget.push(0, 9), Some((4, 5)));
    assert_eq!(budget.push(0, 10), Some((0, 10)));
    assert_eq!((budget.count_items(), budget.count_items_of(0)), (6, 3));
}
