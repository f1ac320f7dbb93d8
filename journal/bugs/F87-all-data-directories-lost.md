# F87: after the loss of all data directories, `--checkpoint-file` alone starts no node

An independent test of the operator's tools removed every data directory, and started all nodes from an exported checkpoint. It found three things.

| Case | Cause | Result |
| --- | --- | --- |
| With intact keys directories, the file was never read | A node with a floor did not ask the operator's source | It now does, and the floor verifies the file. In the rerun all nodes were current. |
| With only `validator_keys.json`, every node stays in `evidence` | Keys without a record and without a block are no evidence | Unchanged by default. `keys accept-copy` lets them count, and in the rerun all were then current |
| The log told validators to wait for a justified epoch that the status already showed | The message did not say that the chain's own votes must justify it | It does now. [F52](F52-network-from-checkpoint-freezes.md) shows why finality cannot return |

Counting such keys by default was rejected. The nodes would have the inputs of wiped validators that are cut off from a follower with later finality, and would finalize a second chain.
Only the operator knows that no later chain exists.

Test: `network_with_nothing_but_its_keys_resumes_only_once_they_are_accepted`.
