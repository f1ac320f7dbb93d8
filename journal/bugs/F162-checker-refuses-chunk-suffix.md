# F162: the simulator reports a right answer of a chunk suffix as a violation of P4

A run of 300 new seeds found it in `join` 5156: "answered for the unverified slot 7935".

The checker required that no slot next to a verified range is answered. A [chunk suffix](../../docs/history.md#files) answers for the node's own finalized blocks outside those ranges.
The checker now accepts such an answer only if the disk has a suffix file for that slot, and the answer equals the real chain. The seed passes.

Test: `answer_outside_the_verified_ranges_is_a_violation_unless_a_suffix_file_has_its_slot`.
