# Surviving a long outage

## The leak ejected everyone

When all nodes of a test network restarted after 5,000 epochs, every validator had exited. The leak treats an epoch without blocks
like any other, and balances of 32 reach the ejection threshold in epoch 4,190 (64 validators). The fix had to leave every state of a
working chain unchanged, and a chain that resumed after 4,000 empty epochs works.

| Option | Verdict |
| --- | --- |
| No leak in epochs without blocks, or after some number of them | Not built. It changes the states after every shorter outage, so existing histories would not replay. |
| Never eject the last validator | Not built. Balances differ slightly, so all but the richest are in the exit queue by then. |
| Reinstate everyone who was ejected in the outage | Not built. Shufflings that are already fixed depend on those exits, and peers would disagree about committees. |
| When the last validator would be ejected, cancel the ejections that no seed counts, and stop the penalties while nobody votes (chosen) | The first state that differs is one in which release 0.3.0 has every validator in the exit queue. |

The condition needs no new field: no validator is both staying and above 16. A test pins the state root of the last epoch before it to
the value that the transition of 0.3.0 computes. Outages of 4,190, 6,000 and 30,000 epochs eject nobody, and finality resumes.

What it costs: validators still lose half of their balance. Those that reach the threshold more than about three epochs before the
richest exit at the churn limit, 4 an epoch, until it does. A working chain can have such states, so they had to stay.

## Starting after the outage has ended

Only a node with evidence could skip the empty slots of an outage without using its regeneration budget. A node that started later needed the blocks behind the gap as evidence, so it took 144,000 / 1,024 = 140 slots.
Without evidence, one key can fake such a gap in every slot. Those crossings are therefore allowed while their sum is at most the length of the next one. An attacker can waste twice the node's distance to the clock in empty slots,
after which the budget applies as before. In a test with a gap of 20,000 slots, the node is current within one slot.

## An empty disk and an unavailable floor

A node with an empty data directory asked for the state of its finality floor for ever. Peers refuse it if it is over 256 epochs old, or if
this node alone had finalized it. Taking a newer state from peers would be quick, but anyone can invent a state whose history contains the floor.
The node therefore falls back to the next older checkpoint that it trusts, in the end genesis, and imports blocks from there.

With 50 ms slots, a node that had been away for 270 epochs caught up in 32 s, of which 30 s were the wait for peers to serve the floor. In the
other case, 346 of the node's 683 keys had voted with the lost justification. The others voted at once, and all did after the next justification.
