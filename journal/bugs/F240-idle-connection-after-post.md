# F240: A connection that was idle after a POST was charged as a request

An independent test of the clients found it. 1,500 clients each sent one POST and stayed idle. They held the whole request budget, and 542 were evicted.

**Cause.** Only a GET of HTTP/1.1 without a body returned its connection from hyper, which alone knew where a body ends. HEAD, OPTIONS and HTTP/1.0 with keep-alive had it too.

**Fix.** Every request whose body has been read to its end releases the connection. After an unread body, the response has `Connection: close`.

**Tests.** `idle_connection_is_not_charged_after_any_kind_of_request` and `connection_closes_after_an_unread_body_or_an_http_1_0_request` in `crates/api/src/listener/tests.rs`.

**Rerun** on processes: no eviction, and all 1,500 second requests succeeded.

**Cost.** A POST that is refused before its body is read always ends its connection. Before, it did so only if the body had not yet arrived.
