# `pg_recvlogical` stopped in one run of a long fault test

In one of two runs of `test_standard_consumers_end_with_equal_tables[20_mb]`, the slot of `pg_recvlogical` stopped advancing, and the run was ended after 340 s.
The other two consumers continued. Its last login was on an isolated primary, 0.6 s before that node stepped down, and it never reconnected.

The probable cause is that it exits, instead of retrying, if one of its queries before `START_REPLICATION` fails. Its output was not kept, so that is
inferred. The second run, which kept the output, passed. The test is unchanged.
