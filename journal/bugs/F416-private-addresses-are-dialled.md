# F416: A public node dialled private addresses

Hosting providers take such packets for a scan, and suspend the server.

**Cause.** Only loopback addresses counted as local to their sender.

**Fix.** Addresses have four scopes: loopback, link-local, private and public. A record's address counts only if its scope is at least that of the connection which delivered it,
so a network on 10.x or on loopback works as before. A node's own narrower address becomes the observed one. Hints are filtered by the same rule when they are sent, which also protects 0.5.3.

**Limit.** `peers.json` of an earlier release can list such addresses. They are dialled until other lost peers displace them, or the file is deleted.

**Tests.** The last three of `peer_manager/addresses.rs`.
