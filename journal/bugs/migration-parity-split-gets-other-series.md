# A split by parity gives each side the ids of the other

**Found by** an independent model tester (logical replication).

**Symptom.** With `id % 2 = 0`, the source refused each insert, and each insert of the target was outside the filter and did not return.

**Cause.** The source always kept the half of the series that has its last value.

**Fix.** The cutover evaluates the filters for the next 64 values, and gives the target the half that they select more often. A return names the tables that have rows outside their filters.

**Rejected.** A refusal of filters that no half suits, such as `id < 100`: moving old rows is valid, and a target can have its own rows.

**Cost.** One query for each filtered column, behind the fence. Up to a second before the fence of a return; a larger table may go unreported.

**Test.** `tests/bugs/migration/parity_split_loses_inserts_on_return.py`.
