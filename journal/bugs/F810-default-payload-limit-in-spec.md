# F810: a waiting node named the default payload limit

An independent model-run test found it. `/eth/v1/config/spec` gave a `MAX_PAYLOAD_SIZE` of 10 MiB on a network with 1 MiB, until the node was current.

**Cause.** Without a head, the route used the default rules.

**Fix.** It omits that entry until then. A 503 would keep light clients from starting beside a node that serves history.

**Test.** `node_that_has_not_caught_up_serves_history_but_no_head`.
