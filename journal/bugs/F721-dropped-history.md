# F721: the Keymanager API dropped the history of a present key

Found by `keymanager_drops_history_of_present_key`: after a 200, the key voted below the imported target.

A history travelled inside its key's import, and only new keys were imported. The histories of keys without a keystore in the request were dropped too, and a present key's bound on blocks applied only from the next process on.

`SlashingProtection::import_keys` now takes the whole interchange, for the command and the API alike. Cost: a history with a block up to 8 slots ahead also costs the record's other keys their blocks until then. A history far ahead of the clock gets 400 if no keystore's status can report it.

Tests: `an_import_stores_every_history_of_its_request`, `the_history_of_a_present_key_binds_it_at_once`.
