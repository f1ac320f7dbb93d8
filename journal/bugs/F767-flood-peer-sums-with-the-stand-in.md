# F767: the test flooder is banned under BLS (open)

An independent model-run test found it on release 0.6.0. The flood figures under BLS may therefore be too good.

**Likely cause.** `run_flood_peer` leaves its network layer's signature scheme at the default.

No fix has been tried, and no test in this repository shows it yet.
