# F532: ethrex built no block under Cancun

**Cause.** Its answer to `engine_getPayloadV3` has `"executionRequests": null`, and the decoder expected a list or no field.

**Fix.** The field is optional.

**Tests.** `built_payload_may_have_null_requests_and_further_fields`.
