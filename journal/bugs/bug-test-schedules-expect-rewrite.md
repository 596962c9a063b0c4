# Ten batches of generated schedules failed on a widened column

**Found by** the first whole run of the long schedules since columns are widened in place. Only 10 of its 68 batches had run on release 0.4.0.

**Cause.** The test. Its `ALTER balance TYPE bigint` stands for a rewrite, after which PostgreSQL shows an older snapshot an empty table, and TallyDB gives 40001.
Since 0.4.0 that statement rewrites nothing here, so the snapshot correctly kept its rows, which differed from PostgreSQL's empty result.

**Fix.** The generator adds `USING balance + 0`, so both systems rewrite. Seeds and exemptions are unchanged. An exemption for the widening would have hidden every later difference of its schedule.
`test_differential_online_changes.py` and `test_online_changes.py` cover the widening. All 68 batches pass.
