# F683: A joiner exceeds its memory limit (open)

Among 10,000 nodes with 2,030,000 validators, the 500 joiners peaked at 460 MiB at the median and 500 at the p99. Two reached 521 and 522, against a limit of 507, which violates P7.
One joiner on loopback peaks at 484 to 524 MiB. Before [spans](../checkpoint-spans.md) it peaked at 470 to 499.

The peak is not profiled. A joiner now also keeps its span's blocks and pieces for other joiners, and imports larger jobs. No test shows it, since it takes a history of two million keys.
