# F186: a damaged retained anchor was neither reported nor replaced

An independent test of the history fixes flipped one bit in it. Verified slots then got 503 for good against earlier checkpoints, and `history verify` passed.

A start skipped the file. It now counts as damage, and the chunks with its block roots are fetched.

Test: the extended `damaged_retained_anchor_withdraws_no_slot`. In the rerun, all 14 records were served. Cost: up to 33 chunks with their retained payloads.
