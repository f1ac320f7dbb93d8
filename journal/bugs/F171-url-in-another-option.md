# F171: A URL that was given to the wrong option was logged with its password

An independent test of the command line found it for `--peer`, `--advertise` and `--checkpoint-file`. Other paths and addresses, their config keys, `boot_nodes`,
and a config file that was given as `--network` had it too.

**Cause.** Only the value that a usage error quotes was hidden. A parser's own message, and any later error about a path, repeated it.

**Fix.** Before any parser sees it, a value with `://` or a leading `USER:PASSWORD@` or `TOKEN@HOST:PORT` is refused for every option and key that takes no URL. The cause of an exit
hides a URL that it quotes from a file. The host can be an IPv6 address.

`TOKEN@HOST`, `HOST/TOKEN` and `HOST?TOKEN` are valid paths too, so they are not refused. An error hides the token if the first component that does not exist looks like a host, or an `@` follows its start.
An independent test showed that a first version missed tokens that are too long for a file name, or have a slash.

**Tests.** `url_in_any_other_option_or_config_key_is_refused_and_hidden`, which takes the options from `--help`, `errors_hide_the_token_of_a_url_that_is_a_valid_path` and `errors_hide_a_url_that_they_quote_from_a_file`,
in `crates/cassowary/tests/operator/options.rs`. All run the command.

**Cost.** A relative path such as `a:b@c` needs a leading `./`. An error shows a file in an absent directory `net.1` as `net.1/***`.

An option that creates its file or directory, such as `--data-dir`, takes `TOKEN@HOST` or `HOST/TOKEN` as that name.

**A host without a dot.** `node1/TOKEN` has the form of `net/network.toml`, whose error must name the file. Hiding every such word would also hide `Mbit/s`. So an error hides what follows the
first absent directory only in a value that the user gave, and only if it has no file extension: `errors_hide_the_token_after_a_host_without_a_dot`. The error still names the absent directory.
