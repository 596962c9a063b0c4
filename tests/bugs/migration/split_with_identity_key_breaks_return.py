# flags: open
"""After the manual's split, with an identity key in `transfers`, the first new transfer of each group gets the same id. The
reverse subscription fails with 23505, the old side gets no later write, and a return is refused. Odd and even sequences, prepared
with --existing-schema, do not help: the cutover gives the target's the source's value.

Promise: O130 (until `finish`, the old side has every later write, and a cutover returns to it). O132 says that both groups
continue each sequence from the same value, but does not limit O130.
Cause: CopySequences (src/cli/migration_cutover.cc) gives both writable groups the same next values, while the reverse
subscription merges their rows in one table. --control gives the new group a disjoint range by hand.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate, wait_for_apply

NAME = ["--name", "upper"]

with open_group() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts SELECT generate_series(1, 200);
        CREATE TABLE transfers (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, debit_id int);
        INSERT INTO transfers (debit_id) VALUES (1), (150); ALTER TABLE transfers REPLICA IDENTITY FULL""")
    if (try_migrate("start", source, target, *NAME, "--table", "accounts WHERE (id > 100)",
                    "--table", "transfers WHERE (debit_id > 100)").returncode == 0
            and try_migrate("cutover", source, target, *NAME).returncode == 0):
        if IS_CONTROL:
            target.execute_sql("SELECT setval('transfers_id_seq', 1000000)")
        source.execute_sql("INSERT INTO transfers (debit_id) VALUES (2)")
        target.execute_sql("INSERT INTO transfers (debit_id) VALUES (151)")
        check_equal("state and error of the reverse subscription", wait_for_apply(source, target), ("streaming", None))
        check_equal("exit code of the return", try_migrate("cutover", target, source, *NAME).returncode, 0)
exit_with_result()
