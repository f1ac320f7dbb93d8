# F176: The example page hid a failed request for a period's update

An independent test of the clients found it, on a node that lacked a period's update. The head stayed old, and the page named no cause.

**Cause.** The page goes on after that request, since a node can have the latest updates without it, and cleared its message after each round.

**Fix.** The message stays until the request succeeds or is no longer needed.

**Test.** "shows a failed request for a period's update until it succeeds" in `interop/light-client-page.test.ts`, in a browser against running nodes.

**Limit.** Unlike the command, the page takes no committee from a bootstrap, so it needs a server with that update.

**Rerun** in Chromium, on a node without the update: the page shows the route and the node's 503.
