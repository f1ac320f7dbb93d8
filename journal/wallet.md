# The wallet

## Problem

A command must exit with 0 only once its operation is final, must not pay twice after a crash, and talks to a node that can lie.

## What proves success

| Evidence | Why not |
| --- | --- |
| The node's finalized nonce | The node can lie |
| A proven account whose nonce has passed the operation's | Another operation can have used the nonce, and a node that hands out a used nonce gets a false success. Exits by a validator's key have no nonce |
| **The operation in a block that links to a light client's finalized header** | Chosen. It also proves absence, which a new nonce needs |

It costs the blocks of about three epochs. A rerun weeks later jumps to the operation's last valid slot with one history record.

## What prevents a repeat

The state file records the nonce and the last valid epoch before anything is signed. The signature is not stored, since an upgrade changes its
domain, and the fee may change: whatever is signed for one nonce can take effect only once. A new nonce needs proof that the old operation is dead, by
its expiry or by another operation with that nonce.

A wrong first guess was to forget an operation that the node refuses with 400. A hostile node can refuse it, publish it later, and then give the
rerun the next nonce. The record therefore stays. The price is that a refused operation is valid for 8 more epochs, which the error says.

A finished transfer must be forgotten, or the same payment could never be made twice. A crash between that write and the exit code is
indistinguishable from a success, so the result is printed first and the write is the last step. Every other action is unique and keeps its record.

## Keys

`deposit` writes the keys directory before the state file, and a rerun uses the keys that it finds. Storing the secrets in the state file, to recreate
the directory, would put validator keys beside the owner's key. Proofs of possession are deterministic, so the rerun derives the same actions.

## `balance` beyond the trust period

It signs nothing, and a wallet that has waited for a withdrawal is always beyond the trust period, which is the withdrawal delay. It therefore
prints the node's claim and labels it. With an explicit `--trusted-root` it proves or fails.
