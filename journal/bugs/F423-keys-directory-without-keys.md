# F423: a wrong `--keys-dir` gives a synced node without validators

A directory without `validator_keys.json` is how a node says that it has no validators, and scripts rely on an absent one being created. So the fix looks for signs that the operator meant otherwise, and each is an error that names its remedy:

- The directory, or one up to two levels below, has the output of `keys generate`, keystores, a key file of its own, or a renamed key file.
- Its signing record lists keys. This was a warning.
- A password for it is given.
- The data directory last ran with validators. That covers a typing error and an unmounted volume. The note has the data directory's own path, because operators seed a new node with a copy of a validator's data.

A first start with a mistyped path cannot be told from a node without validators. It logs a warning, and `CassowaryValidatorsGone` covers a node that loses its validators in any other way. Making an absent directory an error was rejected: every documented join does that.

Tests: `keys_in_a_form_that_a_node_ignores_stop_its_start`, `a_node_that_had_validators_does_not_start_without_them`.
