# F34: A flag did not override its config key

An independent test of the operator's tools found it. With `api_allow_origin = ["*"]` in the file, `--api-allow-origin`
left every origin allowed. `--log-format` before the subcommand lost to the file.

**Cause.** The file's keys became arguments in front of the flags. That overrides a single value, but extends a list,
and follows a global flag.

**Fix.** A key whose flag is on the command line is checked and left out. `--peer` still adds, as documented. `--listen`
also overrides `no_listen`, and each checkpoint source the other.

**Test.** `flags_replace_list_keys_global_keys_and_rival_keys` in `crates/cassowary/tests/operator`. On processes, both
flags override their keys.

**Cost.** None.
