# K48: a checkpoint URL or file alone is trusted entirely (a limit of the design)

Known from `docs/operating.md`. Without `--checkpoint`, the source of `--checkpoint-url` or `--checkpoint-file` chooses the anchor,
and can make the node verify a forged chain.

History is promised to be proven against the trusted anchor, and these options are how the operator names it. A forged chain with valid
signatures and the real one look the same to a node that has only the genesis root, so no check can tell them apart. With
`--checkpoint ROOT:EPOCH` beside it, the source is trusted for nothing. Without it, the node logs the source and the root, and a node
with its own finality ignores the source.

A node that was misled recovers from a real `--checkpoint`: it refuses a conflict that it can see, and otherwise serves nothing
that the new anchor does not prove (F1).
