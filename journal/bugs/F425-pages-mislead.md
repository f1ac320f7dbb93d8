# F425: The pages misled their readers

| Page | Error | Fix |
| --- | --- | --- |
| Status | The time left was ten times too short. It used the mean of the payloads so far, and the newest arrive first. | Each missing payload counts with the size of the nearest that has arrived. The median missing one is fetched early. |
| | Stale data had no age, and a hidden tab kept "Synced" in its title | The badge has the time of the last answer. A hidden tab polls the status, and a frozen one says so. |
| | Each slot moved the tree under a reader | It pauses while it is scrolled or a block is pointed at |
| Example | No warning of stale finality | A warning beyond five epochs |
| | A URL without a scheme was "unreachable" | It gets the page's scheme, and the error names the URL |
| | A proxy's 400 was retried, and so was a node's for a bootstrap or a proof of rules | No refused path is requested again |
| Report | No dark theme; only synced nodes counted | Both follow; `started_node_count` |

**Tests.** `small_recent_payloads_do_not_shorten_the_estimate_of_large_old_ones`, `interop/status-page.test.ts` and `interop/light-client-page.test.ts`.
