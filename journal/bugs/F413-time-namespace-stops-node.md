# F413: a time namespace stops a node

A node extrapolated its previous process's clock with the time since the boot. A time namespace shifts that time and keeps the boot's ID, so a node that left a container waited in `clock_behind` with a right clock.

Closed: the boot clock no longer proves a time. It only decides whether a marker is recent, and whether the system clock has jumped, so a shift costs an answer or a fence. Test: `shift_of_the_boot_clock_in_either_direction_stops_no_node`.
