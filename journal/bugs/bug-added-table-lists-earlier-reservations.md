# `ADD TABLE` beside an escrow batch invalidated the slots

**Found by** an independent model tester (locks).

**Symptom.** A transaction reserved 16,000 rows of an unpublished table, and others enlarged them by 3 KB. It updated one more row while `ALTER PUBLICATION ... ADD TABLE` was open, and committed. Every slot then failed with 55000.

**Cause.** Behind the publication barrier, `RecordReservation` made the commit list all reservations of the table. The earlier ones had the [limits for one row image](bug-published-reservations-exceed-entry.md), and got three (143 MB).

**Fix.** If the transaction has an unlisted write of the table, and its reservations exceed 4,096 or 256 KiB, the update takes the row lock and is listed as an ordinary write. The earlier reservations stay unlisted, and DDL that publishes the table waits for their transaction, as before.
Smaller sets fit with three images. They keep reserving, because row locks would let ordinary payments wait or deadlock during the DDL.

**Cost.** While the table is listed, further updates of such a batch wait for the other holders of their rows.

**Test.** `publishing/added_table_beside_escrow_batch_invalidates_slot`.
