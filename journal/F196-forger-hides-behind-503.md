# F196: the light client keeps a forger that refuses its period update (open)

An independent test of the client fixes found this cost of [F242](F242-forked-server-dropped-as-forger.md). A server sent an invalid signature, and answered the request for its period's update with 503.
The client accepted nothing, but kept asking that server. Release 0.5.0 dropped it.

A busy honest node of a long fork gives the same answers. Dropping it stalls a client whose other servers later fail, which is worse than a useless request, so F242's fix stays. The warning now names the invalid signature.

Expected to fail: `forger_that_refuses_its_period_update_is_dropped`.
