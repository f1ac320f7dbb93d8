# F500: A key-hints.bin that could not be opened stopped the node

With a directory at `key-hints.bin` in its data directory, a node under BLS exited with `error: Is a directory (os error 21)`, which names no file.

**Cause.** The start opened the file for reading and writing and returned any error, although the hints only save time.

**Fix.** Loading skips a path that it cannot read. Each save opens the file itself, so a failure gives the existing warning with the file's name.

**Tests.** `only_damaged_and_absent_chunks_are_computed_again` loads from a directory and from an absent path.
