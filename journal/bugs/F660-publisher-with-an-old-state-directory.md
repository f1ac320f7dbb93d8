# F660: A publisher with an old state directory repeated messages

**Found by** an independent model-run test, `restored_publisher_repeats_messages`. After `--state-dir` was restored from a backup, the lines since the backup were included twice, with exit code 0.

**Cause.** The directory is the one record of which bids belong to an input, and nothing compared it with the chain. Each process drew its own nonce, so a backup could not recognize the bids of later ones. That is why this was first called a limit.

**Fix.** The directory has one nonce. A payload leaves only after its record is durable, so an included payload with that nonce, the key's signature and no record in any progress file proves a rollback.
The walk of a branch and the history records now cover every slot since the last checked one. A branch with such a payload gets no bid. Once it is finalized, the publisher exits with code 1. No node's claim can cause that exit.

| Option | Why it lost |
| --- | --- |
| Refuse any unknown bid of the key | Several publishers may share a key |
| A nonce for each input | A backup from before an input cannot know since when to search, once another input has run |
| Compare the builder index | A key file can lack it, and a node can lie about it. A record's `bid_branch` has the root of the signature, which the key can recompute |
| Adopt the lost payloads and continue | Possible for one input, by their hashes, but not for payloads of an unknown input. Not built |

**Cost.** A start reads one history record for each slot since the directory's last run, and bids only after that: 113 requests to each node after a day. Copies of one directory refuse each other's payloads.
A generating builder with the same key matches the nonce with one bid in a million, which causes a refusal.

**Gaps of the first fix,** from an independent model-run test. A backup that was extracted over the directory left a newer file, whose checked slot hid the loss: each file now records the others' number of saves, and a lower sum is refused, so removing a progress file is too.
A backup of 0.6.0 got a new nonce: it now derives from a stored stream ID. A first slot that is still in the future is replaced by the stored root's. The tests are in `builder/directory.rs`.

**What remains.** A backup from before the first checked slot, taken on a fast clock, misses the slots up to that clock's once they have passed. A winning bid whose payload was not included and whose record was lost is missing from `--max-spend`.

**Tests.** `restored_directory_is_refused_and_the_newest_one_continues`, `backup_from_before_an_input_is_refused_until_its_nonce_is_removed`, `restored_progress_gets_no_bid_on_a_branch_with_its_lost_payloads`, and a restored publisher in the simulator's `publishing` family.

## A lost directory

A lost directory looks like a new one, so its input was published again, with exit code 0.

**Fix.** Before the first bid of a new input, the publisher searches the chain for a payload of its key that starts with the input's first message, and refuses if it finds one. It reads proven history records up to finality, and then the ancestors of an attested block that is later than its own start.
An unpacked message shows in the bid's hash. For a packed input it fetches the key's payloads. The directory stores the range of the key's earlier payloads, so later inputs search only that, and nothing for a new key. `--first-slot` bounds the search. It is safe to leave in a unit file, since a rerun without its directory still searches from there.

| Option | Why it lost |
| --- | --- |
| A marker beside the key | It is lost with the machine, and a key can be read-only |
| Refuse a new directory for any key with a payload | The manual's example and several publishers share keys |
| Search only recent slots | A log's first line can be months old |
| An option that creates the directory | Every first run breaks, and a unit file keeps the option |

**Cost.** A new directory's first input reads one record of 5.4 KB for each slot of the chain, 16,000 a second from a local node on a busy host. For a million slots that is 5.4 GB, unless `--first-slot` skips them. The API proves no slot of a builder's registration that could bound it. It also waits about three slots for an attested block, so it needs over half of the sync committee. Repeating an input, or its first message, from another directory needs `--first-slot`.

**Tests.** `lost_directory_refuses_an_earlier_input_also_after_a_new_one`, `lost_directory_refuses_an_earlier_stream_and_publishes_another`.
