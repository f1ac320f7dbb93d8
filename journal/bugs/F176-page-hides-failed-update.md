# F176: The example page hid a failed request for a period's update

An independent test of the clients found it, on a node that lacked a period's update. The head stayed old, and the page named no cause.

**Cause.** The page goes on after that request, since a node can have the latest updates without it, and cleared its message after each round.

**Fix.** The message stays until the request succeeds or is no longer needed. Like the command, the page takes the next committee from the bootstrap of the
newest finalized block, so it no longer needs that update.

**Tests.** "shows a failed request for a period's update until it succeeds" and "enters the next period without a period's update" in `interop/light-client-page.test.ts`, in a browser against running nodes.

**Rerun** in Chromium, on a node without the update: the page follows the head into the next period.
