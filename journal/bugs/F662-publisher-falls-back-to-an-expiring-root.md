# F662: A publisher falls back to a root that then expires (open)

An independent recorded run saw it once, with a withdrawal delay of 8 epochs. A restarted publisher exited with "trusted checkpoint is too old". A further restart completed its input, once and in order.

**Probable cause,** from reading `builder/finality.rs`: its nodes answered 503 for the bootstrap of the stored root, so it started from the older `--trusted-root`, whose trust period then ended.
Expiry of that fallback should send it back to the stored root, and not end the process. It was not reproduced, and has no test.
