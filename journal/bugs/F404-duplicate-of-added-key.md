# F404: the duplicate of an added key is missed

The detector remembered its own messages without their signers. A vote of an added key on its former node equalled a vote of the new node's other keys, so the key began to sign after its two epochs.

Closed: a signature is the node's own only if the signing record has also granted it to that key. Storing the signers of each message would take 16 MB for a million keys, and the record already knows. Test: `added_key_that_still_runs_elsewhere_stops_alone`.
