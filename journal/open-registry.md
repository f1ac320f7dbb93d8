# The open registry outside the state

## Problem

Release 0.5.3 assumed one key list for ever. A reading of the code found where that breaks once deposits add keys: votes were
verified with the head's keys and indexed without a check (a panic), an unknown index banned its sender, the key file was
compared by its number of batches, subnets divided the genesis count, and a node subscribed once.

## Which keys verify a message

| Option | Result |
| --- | --- |
| The head's keys | Wrong: a block is imported before the head moves, and sync imports hundreds |
| Each message's own state or shuffling | Right, but every caller of the signature check needs it, and payloads and slashings have no state at hand |
| **The longest registry that any valid state has shown** | Chosen. One field of `Chain`, and no caller changes |

The last works because a key gets its index only after finality, so all lists are prefixes of one. Two branches that finalize
different deposits would break that. A node adopts the first finality that it sees in a held block and drops the other branch, so it
never holds both for longer than one batch.

An unknown proposer index is ignored, and not queued. Queueing it would let anyone fill the pending queue and trigger fetches without a
signature. The status exchange catches the node up instead.

## Keys on disk

Stored states could carry the keys after genesis, which needs no new format. With a million added keys that is 48 MB every 256 slots.
The key file is append-only instead. The first idea was to append in the block's own write, which puts an fsync on the path of finality.
Only a stored state or a summary needs the keys, since a replay derives the later ones, so their jobs append first. An extension names its first
indices: after damage in the middle, the file is overwritten from there, and a stale record could otherwise line up and be read as the next.

## Subnets

| Rule | With 1,000,000 active of 2,000,000 | Between epochs |
| --- | --- | --- |
| Equal index ranges (version 1) | If the oldest have left, half of the subnets are empty and the others carry twice the votes. It worsens each year | Stable |
| Equal ranges of committee positions | Even | A boundary has a standard deviation of up to 2,800 indices in subnets of 15,600 (computed), so many nodes resubscribe each epoch |
| Rank among the active | Even | Stable, but needs the sorted exit queue or 64 searches over 32 committees |
| **Mean of the 32 committees' quantiles** | Even: within 64 of 4,000 in the test | Under 200 of 40,000 validators move in the test |

The last costs 2,048 reads of a shuffling that the node computes anyway. The committees partition the active validators, so the errors of
their quantiles cancel. Version 1 keeps its rule, because peers of 0.5.3 ban on a disagreement. A node subscribes for the previous, the
current and the next epoch.

## Left as it is

The BLS key cache now loads only active keys, but never drops those that exit. It is cleared at two million entries, about once in five
months at the churn limit, and then refills over one epoch of votes.
