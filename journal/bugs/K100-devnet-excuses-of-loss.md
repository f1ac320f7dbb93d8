# K100: The devnet checker's excuses of lost history and early full heads

A review of the checker listed them.

| Excuse | Now |
| --- | --- |
| After an outside kill, any loss of verified history | Only a loss that shows at the restart passes. A later one is waived, since a script may have damaged a file |
| After any damaged file, any such loss | Only after damage in `history/`. Damage is found by later reads, so that has no time limit |
| After an outside kill, any full head before its payload | Only if the node was down between the two |
| An unknown ancestry was only counted | It is waived, unless the node or the run ended before the blocks could be fetched. That showed that one busy answer left a hole in the recorded chain: under an HTTP flood, half of the heads went unchecked. The recorders now request such a block again |

**Tests.** `outside_restart_excuses_nothing_that_happens_later`, `only_a_changed_disk_excuses_lost_history` and
`unknown_ancestry_is_waived_unless_the_run_ends_first` in `crates/testnet/src/checker/tests/`.
