# K29: a wiped node waits if no peer has a state that it trusts (open)

Known from [fault-testing.md](../fault-testing.md) and [network-outage.md](../network-outage.md). A node without a stored state needs
that of its checkpoint or finality floor, or all blocks from an older trusted state. It waits while no peer has either.

F19, F55 and F56 removed the cases in which peers lacked them through a bug: they now keep the blocks of their join chunk, write a snapshot
after a rejoin, and refuse steadily, so that the fallback to importing blocks starts. Since [K86](K86-restart-scenarios-were-changed.md), a peer that has all blocks also replays a
checkpoint from before its own join.

What remains is a floor over 256 epochs old, among peers whose `--history-slots` all exclude the blocks from genesis. Its state then
exists nowhere and cannot be computed. Taking a peer's later state because its block roots contain the floor was considered and rejected:
anyone can build such a state, and checking it takes the floor's own state. The operator has to give a newer `--checkpoint`, and the log says so.

Expected to fail: `expired_checkpoint_is_obtained_from_a_peer_that_has_only_the_later_blocks` in `cassowary-testnet`.
