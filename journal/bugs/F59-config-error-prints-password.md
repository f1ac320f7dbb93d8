# F59: A config error printed a URL's password

An independent test of the operator's tools found it. A wrong `checkpoint_url` in the config file put its password into
the log.

**Cause.** Errors of the file skipped the redaction, and a TOML syntax error quoted the whole line.

**Fix.** Both kinds of error go through `redact_urls`, and a syntax error gives the line's number.

**Test.** `config_errors_name_the_key_or_line_and_hide_the_url` in `crates/cassowary/tests/operator`. On processes, no
case prints the password.

**Cost.** None.
