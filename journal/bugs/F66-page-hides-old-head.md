# F66: The example page showed an old head without a warning

An independent test of the clients found it in Chromium: after SIGSTOP of the node, a head that was 31 slots old.

**Cause.** The page computed the age only after a successful round of requests.

**Fix.** A timer of its own shows the age, in an element of its own. The page also had the command's mistakes of
[F41](F41-light-client-slow-clock.md) and, within a period, of [F43](F43-server-without-period-update.md), and did not warn of stand-in signatures.

**Tests.** "warns of an old head while its requests hang" and "follows the head with a slow clock, and after a 404 for each route" in
`interop/light-client-page.test.ts`.
