# F419: proxies and redirects did not work, and nothing said so

The proxy variables now apply, except to loopback, where a builder beside its node would otherwise break.

A redirect is still not followed: the servers are untrusted, and the usual one, from HTTP to HTTPS, would make every client load the certificates. The error names the target's origin. Its path could repeat a token.

Test: `client_uses_the_proxy_and_names_the_cause_of_a_failed_request`.
