# A prepared, published batch blocks a short assignment after a failover

**Found by** an independent model tester (locks).

**Symptom.** After a restart or failover, a payment that assigns 3 bytes to a row of 1.1 KB waits for a prepared batch of 16,000 reservations in a published table. Release 0.4.0 does not wait.
Without a failover, such a batch waits for a prepared payment that has assigned over 1 KiB to a row after its 4,096th.

**Cause.** The [limits that keep the commit record within a log entry](bug-published-reservations-exceed-entry.md). `RowReservations::AddRestored` lets each row reach 16 MiB / 16,000 = 1,048 bytes, so a larger row cannot grow.

**Fix.** None; the bug is open. The prepare record would have to store the limit of each row, and there was no time to test that change of format.

**Test.** `transactions/published_batch_blocks_short_assignment_after_failover` (open).
