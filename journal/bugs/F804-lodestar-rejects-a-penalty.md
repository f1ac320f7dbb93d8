# F804: a test of Lodestar's client failed when a validator had a penalty (fixed)

CI found it: `JSON invalid uint64 value -1384` in `interop/keys.test.ts`. On busy cores it failed 5 of 5 runs.

**Cause.** The test deletes a key and imports it again. Since [F720](F720-second-key-move.md) that key waits for about two epochs, and is penalized for its sync votes meanwhile. The Beacon API's rewards are signed, but
Lodestar decodes them as unsigned. The test passed only if the wait had ended when it asked for the head's rewards. The node was right.

**Fix.** The test reads the rewards as plain JSON, has Lodestar decode those without a penalty, and compares the values, which it did not do before. It passed 5 of 5 runs beside the old one.
