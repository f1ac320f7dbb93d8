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

A second wrong guess was to forget a finished transfer, so that the same payment can be made again. A kill between that write and the exit code
leaves the file of a success, and the rerun paid twice. No order of writes closes that gap, so the two runs must differ in their arguments:

| Option | Verdict |
| --- | --- |
| The rerun reports the earlier success | A script that means a second payment gets exit code 0 without one |
| Search the chain for an equal payment | It reads every block since the file's root, and still cannot tell a repeat from a rerun |
| **Refuse, and let `--nonce` name a new payment** | Chosen. With the nonce in its arguments, a command is idempotent even without its file |

## What the wallet takes from a node

| Value | Why a lie does no harm |
| --- | --- |
| Bootstrap, updates, blocks, history records | Proven from the trusted root |
| Clock, signing domain, upgrades | From the network file |
| Fee | The finalized rules, proven by their summary |
| A payment's nonce | From the state file or `--nonce`. The node's claim can only cause a refusal |
| Another operation's nonce | From the state file, unless a node claims a higher one. With several nodes, that claim needs a proof. A node that hides operations from elsewhere can delay the command until its operation expires |
| Index of a key | Each node gets an operation that is signed for its own claim, and a wrong one is invalid |
| Owner of a key, balance | Proven against the finalized state |
| 200, 400, 503, absence | The other nodes are still asked |

## Keys

`deposit` writes the keys directory before the state file, and a rerun uses the keys that it finds. Storing the secrets in the state file, to recreate
the directory, would put validator keys beside the owner's key. Proofs of possession are deterministic, so the rerun derives the same actions.

## `balance` beyond the trust period

It [refuses](bugs/K114-balance-beyond-the-trust-period.md), as every other command does.
