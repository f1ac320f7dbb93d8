# K53: one presence request costs every node a round of signatures

It is known from the design of [presence](../readiness.md), and breaks no promise. Nodes ignore requests beside majority votes. Otherwise any number of requests causes one round in a slot, which one honest waiting node causes too,
and whose messages have [limits](../../docs/protocol.md#presence). `presence_requests_cost_one_round_in_a_slot` shows that. Caching each subnet's summed key would only make the round cheaper, and was not built.
