# F851: exported keys became duplicates, and then signed again

Found by an independent model-run test of [F720](F720-second-key-move.md)'s fix. After a move without `--remove`, the target's signatures stopped all keys of the source. After a restart and two quiet epochs, the source signed with the exported keys.

An exported key still counted as a local validator, so the search for duplicates replaced its state. It now gets no validator index, which also keeps it out of presence, subnets and the node's own stake.

Cost: `local_validators` does not list such keys. The status counts them as `exported`.

Test: `signatures_of_exported_keys_neither_stop_the_others_nor_end_the_export`.
