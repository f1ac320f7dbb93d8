# F1080: most tests ran chain version 1, which `genesis` does not create (fixed)

A model-labelled review of the code found it. `ChainBuilder::new`, `GenesisOptions::default()`, 90 scenario files and most families of the simulator built version 1. So nonces, the majority rule, withdrawals, compact evidence and parent signatures ran only in the tests that named them.

**Cause.** Each default dated from before the ledger, and every later version was an option.

**Fix.** All of them default to the latest version. A test of version 1's rules, of an upgrade or of a released fixture calls `create_version_1`. The simulator takes `--chain-version`. Its families with restarts also run their first seed, and each seed from 1,000 on, under version 1, and `nonce` runs one seed under version 2. `generate` and two benchmarks of votes stay at version 1, so that their published numbers remain comparable.

**What the change found.** No bug in the product.

| Run under version 3 | Result |
| --- | --- |
| The 54 scenarios of `single-machine-scenarios.txt`, four at a time on busy cores | All passed at the first attempt |
| `signer`, `flapping`, `withholding-builder`, `no-finality`, `inactivity-leak`, `floods/without-finality`, `links/small-join`, `links/hard-join` | All passed |
| Seeds 200 to 639 and 1,000 to 1,219 of the rotation, 1 of `stall`, and 4 to 24 new seeds of each of 13 other families | No violation |
| `long-outage` | The start after 4,500 epochs is beyond the trust period, as documented. The simulated operator now passes `--accept-old-checkpoint`, but only while the network has no recent checkpoint |
| Unit tests that assumed version 1's rules | Rewards stay in a balance only without an owner, subnets follow the committees, evidence travels in the compact form, and checkpoints are served for the trust period |
| Three tests that depended on their roots | A tie between two branches without votes, a replacement block that equalled the orphan, and a period's best update that came before a stale anchor. Each now sets up what it needs |

The other scenarios without `[ledger]` have not run under version 3: `no-finality-memory`, and those with over 40 processes. The planted bugs have not run under it either, so `check-simulator` tries version 1 after a miss.

**Cost.** None in the product. A scenario file without `[ledger]` runs another chain than before; the changelog has the step.
