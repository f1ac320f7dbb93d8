# Keystores, histories and changes of keys

Release 0.5.3 kept secret keys as hexadecimal in one file, and a change meant an edit and a restart. The targets: the ecosystem's formats in both directions, 15,000 encrypted keys loaded in under 2 s, and a moved key that votes in the next epoch.

## Encryption at rest

| Option | Start with 15,000 keys | Result |
| --- | --- | --- |
| A keystore for each key | 15,000 derivations of about half a second; estimated, not built | Two hours |
| Keystores and a cache of their keys | Not built | Two copies of each secret, which a kill can leave different |
| All keys as one message of EIP-2335's `crypto`, scrypt with n = 2^17 | Signer 0.50 to 0.95 s, peak 145 MiB (six runs, two EPYC cores, dev profile). A node opens them in 0.37 to 0.46 s | Chosen |

An AEAD would also authenticate the initialization vector. Reusing the keystore's cipher keeps one implementation, and any keystore library can recover the file. A changed vector yields invalid JSON. The derived key stays in memory, so a change at run time costs no derivation.

The keystores of one export share a salt, each with its own vector. One password already protects them all, so an attacker gains nothing. 15,000 export in 3.7 s and import in 3.8 s on four cores.

## What a history buys

An interchange file can be stale, so it only replaces the two epochs of observation, and since [F720](bugs/F720-second-key-move.md) only if it is recent. The key still gets the fence of the clock: no target up to the current epoch, and no source below the previous one. On a healthy chain that is the next epoch. The fence's lead of two slots is left out of the target, or an import in an epoch's last two slots would wait for another epoch.

The record has one bound of blocks for all keys. A bound for each key would split the record's two groups into thousands. Raising the shared bound at the import could cost another key its block, so it rises when the key is activated, to a slot that has passed. A history far in the future is refused, because bounds are shared and merged.

A wrong guess: the export first named the record's reserved slot. A proposer reserves one slot ahead, so a move in an epoch's last slot waited for a further epoch. A complete record now exports the last block that it has granted.

An export from a record without a matching marker, or of a suspect key, adds everything that was possible up to the clock. Another client has no fence, so the file must carry it. In a stall such a key waits for the next justification; starting the node first, so that a quorum ends its fence, gives the exact bounds.

## Checks

- All 38 public interchange tests pass with each key in a record of its own. With a case's keys in one record, nothing forbidden is signed, and 3 permitted blocks are refused by the shared bound. `public_interchange_tests_pass` runs them from a copy named by `INTERCHANGE_TESTS`.
- `@chainsafe/bls-keystore` and Lodestar's clients run in `interop/keys.test.ts`. The command of `ethstaker-deposit` 1.3.1 fails at its start: neither its wheel nor its source archive on PyPI has `intl/**/*.json`. Its keystore classes work, and `interop/test_keys.py` compares both directions with them. Its schema refuses the empty `path` that EIP-2335 prescribes for a key of unknown derivation, so the test sets one.
- A SIGKILL at each of 20 and 32 file system calls of an import and of an export with `--remove`, injected by strace, lost no key and no history, and each rerun completed.
- The `keystore` fuzz target found an overflow in `scrypt::Params::new`, which ran before the check of the costs.
- Of 69 resaved forms of the three kinds of file, none was misread. Trailing spaces change a password: the error says so, and a new password may not have them.

## Exits

The chain's exit is an operation with an expiry and no earliest epoch, the reverse of Ethereum's. The Keymanager route signs one that never expires, and refuses a future epoch instead of returning a signature that anyone could use early.
