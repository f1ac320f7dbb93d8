# F307: A second run of the light client emptied a confirmed payload file

An independent test of the clients found it. A client ran over the same slots again and was stopped. In 14 of 80 stops, a file of the first run was empty or cut short.

**Cause.** The client truncated a file before it wrote it.

**Fix.** It sets the length after the write, which replaces each confirmed byte with itself.

**Test.** `interrupted_run_keeps_the_payload_file_of_an_earlier_one` in `crates/cassowary/tests/api/light_client_faults.rs`.

**Rerun** on processes: none of 40 stops damaged a file.
