# F215: peers that always refuse as busy keep a new source from getting a request

A review of the code for [F152](F152-trickling-peers-hold-probes.md) suspected it, and a test of the scheduler showed it. Two unproven peers claimed a large item, held each request for 2 s and then refused it as busy.
An honest peer that connected later got no request for its 10 MiB item in 20,000 s.

## Cause

A busy peer kept its turn without limit, so that an honest one would not wait behind every forger after each refusal. Older peers could therefore pass a pool among themselves. No request outlasted its timeout, so the fix of F152 did not apply.

## Fix

An unproven peer loses its turn once its refused requests have lasted 12 s in total. An honest server refuses after at most 0.75 s.

Test: `peers_that_always_refuse_as_busy_do_not_exclude_a_new_peer` in `crates/history/src/backfill/tests.rs`, in which the wait is now at most 11 s. It was not run on processes.

Cost: an honest peer that stays busy goes to the end of the order after about 16 refusals.
