# K62: data that a node will never have gets 503 (breaks no promise)

Known from [client-answers.md](../client-answers.md). Pruned data, an old block's root and a state that is never served get 503 with
`Retry-After: 1` each time, so a mistyped `--trusted-root` costs the client's whole timeout.

`docs/api.md` promises exactly that: 404 needs a proof that the data does not exist, and a node that lacks it has none. An unknown
root can name a block beyond a partition, or one that is finalized a moment later, so even an index of all block roots would not
allow a 404. The message tells the cases apart: pruned data says `it is older than the node retains, so ask another node`. Another status
code would break clients that try their next server on 503.
