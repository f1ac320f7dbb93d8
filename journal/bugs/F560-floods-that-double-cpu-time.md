# F560: floods of connections and of claimed heads can more than double the CPU time

The [fork budget and muting](../flood-cost.md) left these two. Both are open. They cost CPU time and no answer, and each limit below would let an attacker delay a heal instead. The options were compared by reading, and none was built.

## Connections

A handshake with its hints takes about 1.3 ms, so 50 equal a follower's slot.

| Option | Why not |
| --- | --- |
| One budget for all handshakes | The flooder uses it up, and the dials of a heal or a mass join then fail |
| A budget for each host | It bounds nothing against many addresses. It also starves the honest nodes that share a host with the flooder, or with hundreds of others behind one NAT |
| Cheaper hints | They are a quarter of the cost |

A fix has to let known peers prove themselves before the handshake, as with a token from their last connection, and budget only the others. Joiners would still compete with the flooder.

## Forks that a peer claims as its head

They draw on the allowance and the regeneration budget, but not on the fork budget.

| Option | Why not |
| --- | --- |
| Charge the fork budget, and exempt endorsed blocks | The other side's newest block has no votes yet, so any flood of forks would delay a heal. An honest branch without votes would wait even without a flood |
| The same, now that [seats endorse](K24-branch-without-votes-waits-for-allowance.md#the-fix) such a branch | A side with under 1/16 of the seats would still wait, and after 256 forks instead of 8,192 |
| Demote a peer whose claimed head had no weight | Identities are free, so every new peer would have to start demoted, and a heal consists of new connections |

## Old votes

In a short run with a fifth of the stake, they took [2.2 to 2.4 times](F630-honest-votes-exceed-the-fork-budget.md) the usual CPU time. That was not profiled, and has no test.

## HTTP clients

They were once part of this issue. Their requests are work that clients ask for, and threads of reduced priority serve them. The operator's proxy is the place for a quota.

Expected to fail: `one_host_completes_few_handshakes_in_a_second`, `forks_that_peers_claim_as_heads_stay_within_the_fork_budget`.
