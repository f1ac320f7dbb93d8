# K120: A client with a root of version 1 could follow a fork that omits the upgrade

**Found by** the project's own review, in [trust-period](../trust-period.md). K49 has the same cause: an only server could hide its staleness with a false clock.

**Cause.** Such a root proves neither the clock nor a later upgrade, and without `--network` the client took both from its servers.

**Fix.** The follower refuses to extend that root unless its configuration is the caller's, or the caller vouches for its age with `--accept-old-checkpoint`. Proofs of earlier slots need neither.

**Cost.** Clients of a network of version 1 need one more option, and the example page a checkbox. A network file without its `upgrades.toml` still misses the upgrade of a fork.

**Test.** `root_of_version_1_is_not_followed_without_the_network_file`.
