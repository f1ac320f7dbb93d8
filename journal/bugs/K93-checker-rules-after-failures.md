# K93: three rules that the simulator gained after failures

A review of the checker listed them. None excuses a broken promise, so they stay.

| Rule | Why it is right |
| --- | --- |
| A stopped host counts as evidence if it voted in the start slot | A vote for a block of the start slot is evidence by the documented rule, whether or not its signer still runs |
| An ejected validator need not vote | It is in no committee from its exit epoch on, and is checked until then |
| Finality is unchecked while a node signs without reporting | No client sees it. The node's signatures are checked then, and its first report is compared with its last |
