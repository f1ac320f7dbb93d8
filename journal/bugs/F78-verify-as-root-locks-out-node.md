# F78: `history verify` as root left a file that the node could not open

An independent test of the operator's tools found it. With a history file missing, `sudo cassowary history verify`
created it for root, and the service then exited at each start.

**Cause.** The audit repairs the directory, and creates files as whichever user runs it.

**Fix.** Under root, the command enters the directory and continues as its owner. Changing the owner afterwards would
have left the same file after an interrupt.

**Test.** `files_that_verify_creates_belong_to_the_owner_of_the_directory` in `crates/cassowary/tests/operator`, which
shows the bug only when root runs it. On processes, the node runs after the command.

**Cost.** None.
