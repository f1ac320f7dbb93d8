# K82: no test showed in a network that late-stripe reports save repairs

After four failures, `late_stripe_reports_spare_descendants_their_own_repair` had been replaced by a test of one relay. A review of the tests found that.

The first form silences a tenth of 120 relays in one network, and requires the reports to save a fifth of the requests. Restored, it fails with 715 requests against 824.
Over seeds 1 to 8 the saving is 13% to 29%, so one network is too small a sample. Its seed is the worst of the eight.

A child that waits 200 ms for its parent's repair, instead of 68, passes the first form. But the last node then has the payload after 544 ms instead of 415, to save duplicates
that no promise limits. That change was not kept.

The test is back with the same fault and the same limit for the sum of the eight networks, which is 2,956 against 3,725. Each network must also save some. The test of one relay stays.
