# F713: `history import` read neither copy of an item that the node listed (fixed)

An independent model-run test found it (`history_import_skips_damage`): exit code 0 for a damaged archive, and for a damaged node that stayed unrepaired.

**Cause.** `import_period` skipped what the manifest listed.

**Fix.** It reads both copies. An item has one encoding, so equal bytes need no verification, and any others are verified and stored. An export compares an existing file in the same way.
Exit code 1 now also follows a payload that an import cannot verify yet, and damage in the periods that a node exports. A second independent test showed that a rerun of the export forgot that damage, so it now counts what awaits its repair.

**Cost.** A rerun reads the whole archive and the node's copies.

**Test.** `import_repairs_the_node_and_checks_the_items_that_it_has`.
