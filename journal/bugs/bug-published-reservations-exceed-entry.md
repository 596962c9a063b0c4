# Published reservations exceeded a log entry

**Found by** an independent model tester (transactions).

**Symptom.** `COMMIT` of 16,000 enlarged reserved rows failed with 54000, and each `COMMIT PREPARED` aborted the primary.

**Cause.** The limits allowed for one image of each row, and the change list adds two.

**Fix.** A transaction with a published reservation has at most 4,096, which bounds three images of 6 KiB at 72 MiB; further updates take the row lock. A prepare of 0.4.0 can have more. If its record would exceed 120 MiB, it commits without those changes and with a flag, at which senders fail with 55000. An independent model tester (operator) then showed that a sender of 0.4.0 ignores the flag and omits the updates, so that list also has version 2, at which it fails with 0A000.

**Tests.** `publishing/published_reservations_exceed_log_entry`, `publishing/upgraded_prepare_exceeds_log_entry`, `publishing/previous_release_omits_escrow_commit_from_stream`.

**Regression.** An independent model tester (core) showed the cost: a published batch of 5,000 small rows waited for a prepared payment, which it did not in release 0.4.0. A byte budget of the batch cannot replace the count,
because other transactions enlarge its rows.

**Its fix.** From group format 5, each reservation after the 4,096th lowers the growth limit of its row to 1 KiB for all holders, so the three images grow by at most 3 × (12 + 12) = 72 MiB.
A new primary does not know which rows those were. It lets every row of such a prepare reach 16 MiB divided by their count, which keeps the same total. The earlier formats keep the count of 4,096,
because a primary of 0.4.0 would drop the lower limit, and then abort at `COMMIT PREPARED`.

**Cost.** An update that would enlarge such a row by over 1 KiB waits for the batch.

**Tests.** `replication/published_escrow_batch_waits_for_prepare`, `publishing/enlarged_escrow_batch_is_streamed`, and seeds 12 to 23 of `ReservedRowSizeTest`.

**Open.** Until `upgrade finalize` from 0.4.0, the batch still locks its rows exclusively from the 4,097th on, for the reason above (`replication/unfinalized_published_escrow_batch_waits_for_prepare`).
