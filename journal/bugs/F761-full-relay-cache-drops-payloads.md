# F761: Valid operations made the chain leave out payloads

**Found by** an independent model-run test, `full_relay_cache_drops_payloads`, at 3,300 operations a second.

**Cause.** The operations filled the relay's cache. Accepting a payload header then evicted the header's own entry, with its senders, from which the payload's shards come.

**Fix.** A message that has an entry evicts none. The rate limits of [F762](F762-valid-operations-disconnect-honest-node.md) keep accepted operations to about half of the cache.

**Cost.** None beyond those limits.

**Test.** `accepted_message_keeps_its_senders_in_a_full_cache`.
