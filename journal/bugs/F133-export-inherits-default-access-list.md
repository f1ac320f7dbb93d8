# F133: An export gave its output the directory's default access control list

An independent test of the fix of F119 found it, before any release had it. The file's group could no longer read it,
and another user could.

**Cause.** The new file inherited that list, which was replaced only if the old file had one.

**Fix.** It is otherwise removed.

**Test.** `link_owner_and_permissions_outlive_the_replacement` in `crates/node/src/atomic_file.rs`. On processes, the
file keeps its access.

**Cost.** None.
