# F120: after a restart of all nodes within one slot, the full head returns as empty

An independent test of the fix of [K6](K6-head-reported-before-fsync.md) found it; release 0.4.0 has it too. A node awaits a head of its start slot or later, and the stored block of that very slot satisfied it,
although the PTC votes that had made it full were only in memory.

If the head is of the start slot, empty, and has a stored payload, the node now awaits a later one. Beside a running network the votes usually arrive first, and otherwise that costs a slot.

Test: `full_head_does_not_return_as_empty_after_a_restart_within_its_slot`.
Its reproduction passes on the fixed node.
