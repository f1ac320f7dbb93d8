# F424: Long work looked stuck

For 129 s, the log of a healthy sync only said that the node awaited signatures.

**Fix.** While the node's newest block is over an epoch old, the description of `catching_up` has that age, the rate of the last 10 to 20 s, and the time left, which allows for the clock's advance.
The log and the status page both show it. `history verify` was silent too. It, `history export`, `history import` and the key commands now share one progress line, which goes through the log.

**Test.** `estimate_follows_the_recent_rate_and_the_clock_and_ends_with_the_imports`.

## Smaller gaps of the same kind

| Case | Now |
| --- | --- |
| A verified slot without its block got "slot N is not yet verified" | The 503 names the block or payload, and says that the node has only the record |
| The status hid missing blocks once the records were complete | `missing_block_chunk_count`, also in the log and on the page |
| `history import` said nothing of a retention that deletes the import | It warns, with the counts |
| A first start with a mistyped `--keys-dir` ran without validators | It stops if a directory with keys differs only in case, punctuation or one letter. Any other absent directory must still be created, since followers start that way |
| An `upgrades.toml` of 0 bytes meant no upgrades, and its `genesis_time` could be in milliseconds | Both are refused |
