# K54: The API does not tell clients apart

The project's own review listed it. A flood can close an honest client's connection, or time its request out.

It breaks no promise. The API promises that a flood of one route does not fill another's queue, and that one address cannot keep
others from event streams. Both hold, the first since F48. A closed connection is no wrong answer, and the API listens on loopback by
default. Authentication would be a new feature, so it stays a [documented limit](../../docs/api.md#fairness).
