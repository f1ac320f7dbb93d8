# F411: one duplicate key stops all keys of its node

Closed: the signing record has a state for each key, and a key that signs elsewhere stops alone. Test: `key_that_begins_to_sign_elsewhere_stops_no_other_key_of_its_node`.

One case still stops all keys: the duplicate has a record, and the process is under two whole epochs old. The other node can then have the whole directory, and each further key would be found only by a vote that may be slashable. Letting those keys resume after two quiet epochs was rejected, because two stopped copies are both quiet.
