# F427: three departures from the Beacon API

`syncing_status` accepts 100 to 199, and answers 206 for them, since HTTP has no such final response. An unknown validator index gets 400 in duties and liveness, where it was left out of the answer. `/eth/v2/node/version` exists.
Its commit comes from a build variable: a build script that asks git would rebuild three crates after each commit, and fails in a source archive.

Tests: `failed_readiness_probe_has_the_form_of_an_error`, `duty_requests_out_of_range_name_the_cause`, and the OpenAPI checks in `interop/`.
