# F42: The clients timed out transfers that made progress

An independent test of the clients found that 10 MiB never arrived at 4 Mbit/s. This entry has the client's side.

**Cause.** Each timeout covered a whole response: 10 s with doubling in the light client, which began the transfer anew each time, and a
fixed 120 s for a checkpoint.

**Fix.** `ApiClient::with_progress_timeout` bounds the wait for the headers and for each further KiB. The light client, the builder's proofs
and checkpoints use it. A server that trickles could then hold the light client for hours, so after 10 s the next server is asked too, and the
first valid answer wins.

**Cost.** On a slow link, a transfer of over 10 s shares the link with the same request to each further server.

**Tests.** `download_times_out_only_without_progress` in `crates/cassowary/tests/api/light_client_faults.rs`, and
`slow_transfer_is_not_restarted_and_does_not_hold_up_another_server` in `crates/cassowary/src/commands/light_client/servers.rs`.

**Rerun** on processes: with the fix of the server, the payload arrived at 4 Mbit/s.
