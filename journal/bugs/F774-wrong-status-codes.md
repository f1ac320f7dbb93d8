# F774: three wrong answers about what a client should do (fixed in part)

An independent model-run test found them. Old block rewards got an endless 503, which is [F833](F833-old-block-rewards-get-503.md). An exit got 400 in place of 503 around an upgrade, which [F880](F880-wallet-depends-on-one-answer.md) covers.

The third, that an expired joiner reports no head without naming the expiry, has not been checked again, and has no test.
