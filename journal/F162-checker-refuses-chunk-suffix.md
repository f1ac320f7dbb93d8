# F162: the simulator reports a right answer of a chunk suffix as a violation of P4

A run of 300 new seeds found it in `join` 5156: "answered for the unverified slot 7935".

The checker required that no slot next to a verified range is answered. A [chunk suffix](../docs/history.md#files-version-2) answers for the node's own finalized blocks outside those ranges.
The checker now accepts such an answer only from a suffix, and only if it equals the real chain. The seed passes.
