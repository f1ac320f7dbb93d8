# F682: A new signer dropped half of its sync votes beside self-built payloads (fixed)

A run of the manual's steps without a builder found it: in the 32 slots after a signer's start, 16 blocks lacked all of its seats.

**Cause.** In a probe slot a sync vote waits until 3/12, with the rank that its node had at the request. If the head turned full meanwhile, the other nodes' current ranks were higher, and that held for each node's request.

**Fix.** A sync vote's rank omits the payload, which it does not name.

**Test.** `sync_vote_that_was_requested_before_the_payload_is_signed`.
