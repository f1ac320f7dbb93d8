# F418: HTTP errors named no cause

`ClientError::Transport` kept its cause as a source, which a log line with `%error` does not print. The message now has the root cause, in every command. A failure to build the client, which only the certificates can cause, has its own variant.

Test: `client_uses_the_proxy_and_names_the_cause_of_a_failed_request`.
