# F778: the status page misleads in several states (open)

An independent model-run test found it on release 0.6.0. It shows no missed votes after a node's outage, a green badge with no signing key, and unsteady forecasts of time and disk space.

**Likely cause.** Each figure has its own; none has been confirmed.

No fix has been tried. The last test of `interop/status-page.test.ts` shows the green badge; the other cases have none.
