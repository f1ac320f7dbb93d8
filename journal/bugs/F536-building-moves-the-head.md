# F536: a building client showed the other branch, and a blob transaction stopped its bids

**Cause.** The Engine API builds only on the client's head, so a bid for the less likely branch moved `latest` there and back. It also has no way to exclude a transaction, and the rules skip a block with blobs.

**Fix.** The connector builds only on its head. Without a PTC majority, that head takes the payload once the node says that the next proposer extends it. A building connector refuses a genesis whose
`blobSchedule` permits blobs, if the client has `eth_config`.

**Cost.** If a proposer's view differs from that of the builder's node, the builder has no bid on its branch.

**Tests.** `only_the_heads_branch_is_built_and_the_clients_head_stays`, `payload_that_the_proposer_extends_without_a_ptc_majority_is_built_on`. By hand, with a blob transaction in its pool, ethrex 24 went on
building under each fork, and stopped with the earlier connector and genesis.
