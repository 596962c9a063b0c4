# A long copy of a table without a key repeats forever

**Found by** an independent model tester (clients).

**Symptom.** Each attempt received all rows, was aborted during its commit, and started again.

**Cause.** Nobody reads the stream during such a copy, so a busy source ended it. A failed stream and 5 s without a row counted as a source that had stopped answering.

**Fix.** The round ends only if the source also fails a query on the control connection. The stream is opened again after the copy.

**Rejected.** Exempting a worker that commits. A lock wait, or a filter that selects no row for 5 s, would still repeat the copy.

**Cost.** One query every 5 s in that state.

**Test.** `subscriptions/long_copy_of_keyless_table_repeats_forever`.
