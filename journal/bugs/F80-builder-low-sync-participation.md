# F80: The builder waited silently while under two thirds of the sync committee signed

An independent test of the fix for F51 found it. With 175 of 512 seats offline, the chain finalized all payloads, and the builder neither exited nor warned.

**Cause.** It used Altair's threshold of two thirds. Seats are a sample of the stake, so a chain with 30% offline lacks that in about one period
of twenty. An update below the threshold is no error, and only errors were reported.

**Fix.** The builder accepts finality from over half of the seats. One honest signer suffices for safety, since it signs only a head whose state
holds real finality. An attacker with a third of the stake has over half of the seats with a probability of 3 × 10⁻¹⁵ a period, and a
finalizing chain lacks that many about as rarely. The light client keeps two thirds. The builder also warns of finality that is over 5 epochs old.

**Tests.** `builder_warns_until_a_majority_of_the_sync_committee_signs` in `crates/cassowary/tests/api/publishing.rs`, and
`majority_finality_needs_over_half` in `crates/light-client`.

The same test suspected that a network which is launched again from its genesis state would resume an old progress file, and skip payloads. The file
now holds `genesis_time`, and a different one is refused: `progress_of_an_earlier_launch_of_the_network_is_refused` in `crates/node`.

**Rerun** on processes: exit code 0, with 10 of 10 lines.
