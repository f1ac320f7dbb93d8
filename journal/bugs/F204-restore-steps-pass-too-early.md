# F204: the steps to restore most of the stake can revert finality

An independent test of the operator's tools followed them with one node that had all validators. They said to wait until `seen_stake` is complete, which that node's own keys satisfy at once.
After `keys accept-copy` during the import and a short outage of the link, it went from finalized epoch 10 to 3.

A waiting node showed nothing of its unfinalized blocks. The cause of `intact_evidence` now names the slot at which its stored chain ends, and the steps compare that with the other nodes' head.

Test: `restored_holder_of_all_stake_names_the_end_of_its_stored_chain`. With the new step, nothing reverted in the rerun on processes.
