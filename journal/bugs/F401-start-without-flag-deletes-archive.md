# F401: One start without `--payload-retention all` deleted an archive

The start logged nothing about it.

**Cause.** The retention was only an option, and its default deleted.

**Fix.** `history/retention` stores it. A start without the option keeps the value, and a lower one is logged with the bytes that it deletes. A missing or damaged file gives `auto`, which deletes nothing, so one copy is enough and an upgrade needs no special case.

**Test.** `only_an_explicit_option_changes_the_stored_retention`.
