# K55: bids are not paid, so withholding costs a builder little

The project's own journal listed it. It breaks no promise. The brief says that a builder may withhold its payload, and requires only that every node picks the same head anyway, which does not depend on the builder.

The documents promise a limit for one key that never reveals: four payloads, or twelve with full credit, and then one in 65. [validators.md](../../docs/validators.md#excluded-builders) also states the rest: the cost is for each key, a
builder that is timely more often than not is rarely excluded, and the counts start at zero with the process. An empty slot loses nothing that was confirmed. Charging the bid would be a new state transition, with builder balances.
