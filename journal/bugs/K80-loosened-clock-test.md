# K80: the test of a corrected clock allowed a lost epoch

A review of the tests found that `clock_that_is_hours_ahead_signs_nothing_and_locks_no_validator_out` had been given 38 slots for the first vote instead of 10.

The node gave up the epoch of the correction, in case its previous process had voted in it. That process ended before this one started, which the uptime dates whatever the clock did. A node now votes in an epoch that began after that.
The test has its 10 slots again.
