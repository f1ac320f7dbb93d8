# F411: one duplicate key stops all keys of its node

Closed: the signing record has a state for each key, and a key that signs elsewhere stops alone. Tests: `key_that_begins_to_sign_elsewhere_stops_no_other_key_of_its_node`, `one_duplicate_stops_no_other_key_of_a_new_process`.

The first fix still stopped all keys if the process was under two whole epochs old, since the other node could have the whole directory. That is the likeliest form of the bug: a node returns from an outage, during which one of its keys was moved.

Other keys now stop only if the duplicates look like a copy: over one key and 1/64 of those that arrived together. A copy shows 1/32 of its keys in the votes of one slot, so for a large node the threshold costs at most the messages of that slot. A node with under 64 keys can sign once more with a second key before it stops. A record with the trace of a copy therefore keeps the old rule. The same threshold covers an import with histories whose source still runs, which gets less than an epoch of observation (`import_whose_source_still_runs_stops_as_a_whole_and_alone`).

Letting stopped keys resume after two quiet epochs was rejected, because two stopped copies are both quiet.
