# F409: One key took every slot at no cost

A builder that bid 2⁶⁴ − 1 for empty payloads won 400 of 400 slots, and another publisher never warned.

**Cause.** Bids were free, and a publisher did not look at the bids that it lost.

**Fix.** Under chain version 2 a winning bid is paid, also if its payload is withheld. The bid pool ignores a bid above its builder's balance, since four of them would displace every valid one. It reads the parent's state if that is the head or the head's parent, and the head's state otherwise,
so that bids on old blocks cause no replay. The proposer takes the best pooled bid that its own state covers. A builder warns after 16 lost slots in succession, with the winning bid, and when its balance is below its bid value.

**Tests.** Those of `crates/protocol/src/votes/bids.rs`, and `balance_is_spent_once_and_then_the_publisher_says_that_it_is_insolvent` and `outbid_publisher_warns` in `crates/cassowary/tests/api/publishing.rs`.

**On processes,** with three nodes under BLS: two processes bid one builder's whole balance through different nodes, and one bid won. A builder that withheld won 6 of its 150 slots and paid for each. One with `--max-spend` paid exactly that, and the
publisher that it outbid warned and then finished. No slot was skipped, and the builders' balances fell by the sum of the winning bids.

**Limit.** A network stays open to this until it upgrades.
