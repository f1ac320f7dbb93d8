# F36: A usage error printed a URL's path

An independent test of the clients found it. A mistyped `--api` put the token in its path into the log.

**Cause.** The usage error repeats the value, and only the part before an `@` was hidden.

**Fix.** `redact_urls` hides each quoted argument that can be a URL as a whole, under any option and as an unexpected
argument.

**Test.** `usage_errors_hide_the_password_and_path_of_a_url` in `crates/cassowary/tests/operator`. On processes, neither
command prints the token.

**Cost.** The error names the option and the cause, but not the value.
