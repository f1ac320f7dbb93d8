# What the redesigns of 0.6.0 cost in the shipped scenarios

The restart rules, the chain log, the history store and the builder were replaced at once. The question was whether a shipped scenario had become slower or wrong.

The 46 scenarios of `testing/single-machine-scenarios.txt` ran once on a development build from before the fixes of F440 to F443, five at a time on eight shared cores. 43 passed.

| Scenario | In that batch | On cores of its own |
| --- | --- | --- |
| `floods/equivocations` | Heads were not equal at the end, and 147 of 192 votes were on time. Nodes got 392 ms of CPU time a slot | Passed on 4 cores, with 575 ms |
| `floods/old-votes` | 182 of 192 votes were on time | Passed on 3 cores |
| `long-partition` | Healed in 4.72 slots | Failed on 3 cores, with 2.39 |

The heal looked like a cost of the payload store, since a batch of fetched payloads now waits for two fsyncs. The runs below compare it with 0.5.3. All but the first row end 26 slots after the heal.

| Conditions | 0.5.3, release build | 0.6.0 |
| --- | --- | --- |
| Six runs at once, beside builds | 2.91, 2.67, 2.86 | Development build: 2.95, 3.29, 2.99 |
| 3 cores each | 1.5 | Development build: 2.2, and 1.9 on a tmpfs |
| 5 cores each, swapped between two runs | 0.9, 0.9 | Release build: 1.0, 0.9 |

Release builds do not differ by more than the report's resolution, so the guess was not confirmed. The heal is bound by CPU time in both releases, as in [K78](bugs/K78-overloaded-machine.md).
Release builds were not compared on 3 cores.
