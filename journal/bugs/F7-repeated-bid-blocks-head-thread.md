# F7: copies of one early bid block the head thread

An independent test of the API submitted one valid bid for a later slot again and again. The node then had no head for 15 s.

Every copy waited in the queue of early messages, and one turn verified them all. A sender's equal messages now wait once, and
[F6](F6-early-messages-block-head-thread.md) limits the turn. The queue compares the bodies, so it hashes nothing.

Cost: an early bid is verified twice, on arrival and when it is due.

Test: `copies_of_an_early_bid_wait_once_and_a_forged_one_not_at_all`. In the rerun, 6,304 copies delayed no head.
