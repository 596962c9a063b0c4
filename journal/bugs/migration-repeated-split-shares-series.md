# A repeated split gives two groups one series of ids

**Found by** a model developer, by reading.

**Symptom.** After a second split with `--existing-schema` or a repeated `start`, the two new groups issued the same ids.

**Cause.** A dump restarts a divided sequence in the series of the first new group. The cutover inferred from a call before `start` that the target owned that series.

**Fix.** The cutover [stores the owner](../decisions/migration-record.md#the-owner-of-a-series) of each series, and the inference is deleted.

**Cost.** A divided sequence has one more line in its comment. Series that an operator has separated by hand are divided once more.

**Test.** `tests/bugs/migration/repeated_split_shares_copied_series.py`.
