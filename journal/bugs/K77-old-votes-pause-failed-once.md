# K77: `pauses/old-votes` failed once under load

Its records are gone, so the cause of that run is unknown. Two runs of the unchanged scenario passed, at load averages of 118 and 160 on 32 cores.

The scenario checks that digests are equal at the end of a pause. Two causes that fit are fixed: [fetched votes shared the gossip budget](../sync.md#votes-that-a-flood-left-on-only-some-nodes), and
[a node never fetched from a peer whose limits kept its signer count lower](K20-vote-limits-depend-on-order.md). Both have tests. What can still separate digests in a flood is the open part of K20, which has the expected failure.
