# F161: a test finds its own directory in use by another process

A run of the project's tests found it: `a_dangling_link_to_the_validator_keys_is_refused_and_costs_no_record` failed once.

A directory's lock ended when its descriptor was closed. A child that another thread has forked shares that descriptor until it executes its program, so the lock could outlive its owner.
Every test binary that both starts processes and opens stores could fail in this way.

`OsDisk` now unlocks the directory when it is dropped. Test: `inherited_descriptor_does_not_keep_the_lock_of_a_dropped_disk`.
