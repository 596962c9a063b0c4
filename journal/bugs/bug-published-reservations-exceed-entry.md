# Published reservations exceeded a log entry

**Found by** an independent model tester (transactions).

**Symptom.** `COMMIT` of 16,000 enlarged reserved rows failed with 54000, and each `COMMIT PREPARED` aborted the primary.

**Cause.** The limits allowed for one image of each row, and the change list adds two.

**Fix.** A transaction with a published reservation has at most 4,096, which bounds three images of 6 KiB at 72 MiB; further updates take the row lock. A prepare of 0.4.0 can have more. If its record would exceed 120 MiB, it commits without those changes and with a flag, at which senders fail with 55000. An independent model tester (operator) then showed that a sender of 0.4.0 ignores the flag and omits the updates, so that list also has version 2, at which it fails with 0A000.

**Tests.** `publishing/published_reservations_exceed_log_entry`, `publishing/upgraded_prepare_exceeds_log_entry`, `publishing/previous_release_omits_escrow_commit_from_stream`.

**Open.** An independent model tester (core) showed the cost: a published batch of 5,000 small rows waits for a prepared payment, which it did not in release 0.4.0 (`published_escrow_batch_waits_for_prepare`). A byte budget of the batch cannot replace the count,
because other transactions enlarge its rows. Each row beyond the 4,096th would need a smaller growth limit for all holders, which a new primary must restore. There was no time to build and test that, and a mistake aborts `COMMIT PREPARED`.
