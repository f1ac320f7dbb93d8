# F752: A reader behind a round-robin proxy never got a payload

**Found by** an independent model-run test. With one honest node on a minority fork, `--from-slot --payload-dir` exited with "its block is …, expected …".

**Cause.** It did retry, but always its whole window of an even number of payloads, so the first request reached the same node each time. It also ignored every failure but the first one's, so a forgery later in a window did not drop its server.

**Fix.** A retry asks only for the first payload, and the others are kept. Any forgery drops the server.

**Cost.** None.

**Tests.** `payloads_arrive_through_a_round_robin_proxy_with_a_node_on_another_fork`, `forged_payload_drops_its_server_wherever_it_is_in_a_window`.
