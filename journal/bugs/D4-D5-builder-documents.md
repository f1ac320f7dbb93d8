# D4 and D5: The documents disagreed about the builder

A review of the documents found both.

- One page gave the builder HTTP and HTTPS, and another only `http://`. The builder uses the light client's `ApiClient`, which has both, so the text was corrected.
- One page said that a restarted builder still reveals, and another that with `--payloads` it cannot. It now does; see [K19](K19-builder-restart.md).
