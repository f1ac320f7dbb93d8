# F50: Two errors lacked the documented form

An independent test of the API found it. A 503 of the health route had no body and no `Retry-After`, and a malformed
`count` of `validators` got 200.

**Cause.** The health route returned a bare status code, and `count` was parsed only with `start_index`.

**Fix.** A `syncing_status` of 400 or more is an ordinary API error. `count` is always parsed, and needs `start_index`.

**Test.** `failed_readiness_probe_has_the_form_of_an_error` and `malformed_parameters_get_400_that_names_them` in
`crates/cassowary/tests/api`. On processes, both answers have the documented form.

**Cost.** `count` without `start_index` gets 400, where it was ignored.
