# F153: peers that acknowledge late delay the repair of losses to all others

A review of the code suspected it, and virtual links showed it: peers that acknowledged up to 1 s late raised the slack of every connection to 2.8 s.

## Cause

The wait before a loss probe grows with the mean delay of all acknowledgements, so that overloaded hosts do not probe each other. The peers that cause most samples set that mean.

## Fix

A connection's slack is at most 200 ms plus six times its own recent delay. A median over peers would still have yielded to a hostile majority.

Test: `late_acknowledgements_of_other_peers_do_not_delay_the_repair_of_a_loss` in `crates/network/tests/virtual_links/requests.rs`. It was not run on processes.

Cost: on overloaded hosts, handshakes and connections that have not yet seen a delay repeat packets sooner. That was not measured.
