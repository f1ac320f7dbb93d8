# F774: three wrong answers about what a client should do

An independent model-run test found them. Old block rewards got an endless 503, which is [F833](F833-old-block-rewards-get-503.md). An exit got 400 in place of 503 around an upgrade, which [F880](F880-wallet-depends-on-one-answer.md) covers.

The third was an expired joiner that reported no head without naming the expiry. On processes, its start, its status and its log did name it, but the routes of the head said only that the node had not caught up. Their 503 now names the trust period.

**Test.** `refusal_of_the_head_names_an_expired_trust_period`.
