# F11: An excluded payload was served as finalized

An independent test of the API found it. The envelope route answered 200 with `finalized: true` for a payload that the
finalized chain excludes, and 404 once the block was archived.

**Cause.** `read_payload` returned any stored payload, and took `finalized` from its block. Only the block's finalized
child decides whether the chain includes the payload.

**Fix.** The route asks that child first. An excluded payload gets 404 whether or not it is stored, and `finalized` is
true only for an included one. So the payload of the finalized block itself is not finalized yet.

**Test.** `stored_payload_is_finalized_only_if_the_finalized_chain_includes_it` in `crates/cassowary/tests/api`. On
processes, the record proves the exclusion and the route answers 404.

**Cost.** Two block reads for an envelope that is finalized and not yet archived.
