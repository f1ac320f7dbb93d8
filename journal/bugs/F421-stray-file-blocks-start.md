# F421: a stray file in `chain/` stops every start

Copying a data directory from Windows into WSL leaves a file `NAME:Zone.Identifier` beside each. A start then failed with "format version 1852791387", and did not name a file.

## Cause

The store compared the preambles of all files whose name began with `log-` or `state-`. Two stray files agreed, which is the sign of another version.

## Fix

The chain store and the payload store read and remove only files whose whole name is one that they would give. That also covers `log-0`, which used to parse as a segment.

Test: `stray_files_are_neither_read_nor_removed`.
