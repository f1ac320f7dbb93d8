# F119: An export dropped the access control list of its output

An independent test of the fix of F95 found it, before any release had it. A user whom the list admitted could no longer
read the file.

**Cause.** The new file got only the owner, the group and the mode.

**Fix.** It also gets the list.

**Test.** `link_owner_and_permissions_outlive_the_replacement` in `crates/node/src/atomic_file.rs`. On processes, the
user can read the new file.

**Cost.** Another hard link to the file keeps the old bytes, as after any rename.
