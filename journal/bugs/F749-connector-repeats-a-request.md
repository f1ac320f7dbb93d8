# F749: The connector repeated a failing request for ever

The checks `connector_stalls_after_client_power_loss`, `connector_stalls_after_new_jwt_secret` and `connector_blames_jwt_for_host_refusal` (F775) found the first three cases, and reading the others.

| Case | Cause | Fix |
| --- | --- | --- |
| An update gets -32602 after a power loss | Only a status started a repair | An error [does too](F706-finalized-block-lowered.md) |
| The client has a new secret | It was read once | It is read again after each refusal, and may have a byte order mark |
| A refused host name | 403 was reported as 401 | It has its own message |
| -38006 | The same update was repeated | The head moves back in steps, which halve |
| `eth_config` is refused with another code than -32601 | The connector exited | After three retries, the genesis block decides the fork |

**Cost.** While a client refuses every update, half of the attempts move its head back, so `latest` can be an older block for a moment afterwards.

**Tests.** `client/tests.rs`, `client_that_answers_an_error_for_a_lost_state_gets_those_blocks_again`, `reorganization_beyond_the_clients_limit_takes_several_updates`.
