# A stream repeated transaction ids

**Found by** an independent model tester (publisher).

**Symptom.** 1,904 of 6,000 transactions shared their id.

**Cause.** The id was the LSN modulo 2^32 - 5, so 4,096 entries were worth 5 positions.

**Fix.** See [the ids](../decisions/stream-positions-and-ids.md). It applies from group format 5.

**Tests.** `publishing/stream_repeats_transaction_ids`, `test_slot_upgrade.py`.
