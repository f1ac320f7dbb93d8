# F8: The light client printed a header of one signer

An independent test of the clients found it. Under BLS, a server with one key of 512 withheld the real updates, and the client
printed its invented header as `optimistic`.

**Cause.** Altair's threshold is half of the highest participation that the client has seen. That is zero at the start, and the
server decides what the client sees.

**Fix.** An optimistic header needs over half of all seats, which is the highest value that Altair's threshold can take. Starting the
maximum at 512 would have let a server lower the threshold to a third after two periods.

**Cost.** No `optimistic` lines while half of the committee or more is absent. The client then warns that its head is stale.

**Test.** `first_update_of_a_minority_moves_no_header` in `crates/light-client`.

**Rerun** on processes: 0 of 30 optimistic lines named an invented header.
