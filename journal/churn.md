# The queues of deposits, activations and exits

## Problem

Stake must come and go without invalidating what nodes cache by index, without work that grows with a burst, and without changing weights while
finality stalls.

## Exits are scheduled late

Ethereum gives an exit its epoch when it is requested. A burst of 51,000 among a million validators then fixes exits for 1,700 epochs ahead, and they
continue through any stall, while [the majority rule](majority-rule.md) needs the finalized weight to stay. Refusing requests during a stall does not help with
those, and keeps an owner from revoking a leaked key.

So a request only joins a queue, and each epoch transition schedules its share while finality is recent. `exit_epochs` is simply shorter than `exit_indices`.
The cost: a waiting validator has no exit epoch to show, and a slashed one waits behind a burst, as on Ethereum.

Activations mirror this with `activation_epochs`. The active set of any epoch is a prefix of the indices less a prefix of the exit queue, so a
shuffling is still a seed and two counts.

## A child never names an unknown key

Nodes check a proposer's signature before they advance the parent's state. If six empty epochs could register and activate a validator, its block would be valid
on an advanced state and invalid on the parent's. Activations are therefore scheduled only in epochs with a block, and before that epoch's registrations.

## Weights are capped by the stake

I first planned weights that never rise, which makes the majority rule trivial. With rewards withdrawn above the weight, every outage that costs 0.25 increments would then lower it for good,
down to ejection. A column of stakes (2 bytes a validator) lets a weight recover instead.

## One exit in a batch

The first version refused a whole exit if one subject was already exiting. A leaked key could then invalidate its owner's batch by exiting first. It now passes over such subjects.
