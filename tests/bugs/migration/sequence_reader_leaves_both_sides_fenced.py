"""An open read-only transaction on the target that has read `pg_sequences` (a report, or an operator who checks the sequences) makes
`cutover` fail after its commit point. Both sides then refuse writes until that transaction ends: the repetition, the cutover in the
other direction and `finish` all fail, and none names the session. A group, PostgreSQL 15 and PostgreSQL 18 behave alike as the target.
Release 0.4.0 completes this cutover.

Promise: no failure leaves both sides fenced without a command that ends it; docs/migration.md ("repeat it, or cut over in the other
direction to keep the source"); O128.
Cause: ActivateTarget (src/cli/migration_cutover.cc) runs RestoreSequences after the commit point. Its ALTER SEQUENCE conflicts with the
reader's RowExclusiveLock on each sequence. No earlier step takes that lock, and the other direction first repeats ActivateTarget.
--control reads a table instead of the view.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate

with open_postgresql() as source, open_group() as target:
    source.execute_sql("CREATE TABLE transfers (id bigserial PRIMARY KEY, amount int); INSERT INTO transfers (amount) VALUES (1)")
    run_migrate("start", source, target)
    with target.connect() as reader:
        reader.execute(f"BEGIN READ ONLY; SELECT * FROM {'transfers' if IS_CONTROL else 'pg_sequences'}")
        commands = [("cutover", source, target), ("cutover", source, target), ("cutover", target, source), ("finish", source, target)]
        for step, first_side, second_side in commands:
            try_migrate(step, first_side, second_side)
            results = [side.try_sql("INSERT INTO transfers (amount) VALUES (2)") for side in (source, target)]
            if 1 in results:
                break
        check_equal("sides that accept writes", results.count(1), 1)
exit_with_result()
