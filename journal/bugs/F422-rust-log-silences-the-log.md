# F422: an empty or misspelt RUST_LOG silenced the log

`EnvFilter` reads an unknown word as a target, and a filter without a level as off. Directives now add to the default filter unless one is a plain level. An invalid one is ignored with a warning.

Test: `only_a_valid_level_replaces_the_default_filter`.
