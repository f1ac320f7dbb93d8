# F67: The example page named the wrong cause of a failure

An independent test of the clients found it in Chromium. The page blamed `--api-allow-origin` for a stopped node, and showed a TypeError or
"Rejected" for a wrong path.

**Cause.** A browser raises one error for a failed connection and a refused origin, and the page used the empty result of a 404 unchecked.

**Fix.** After that error, a request without CORS tells the two apart. Every other failure is shown with its code and message, and retried.
"Rejected" is left for a record that fails verification.

**Test.** "names the cause of a failed request" in `interop/light-client-page.test.ts`.
