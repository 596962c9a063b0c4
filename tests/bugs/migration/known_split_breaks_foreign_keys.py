# flags: open
"""Known (docs/migration.md, "Split a group"): the manual's split of a ledger whose transfers also reference the credited account. Every step exits
with 0. The new group then has a transfer without its account under a validated foreign key. On the old
group, ON DELETE CASCADE makes the cleanup delete a transfer that has not moved, which neither group has afterwards.

Promise: S11 (foreign keys hold), O131 and O132 (only the named rows move or are deleted), with their limits.
Cause: no step of src/cli/migration_start.cc or migration_cutover.cc reads the foreign keys of the filtered tables.
A safe default: in `start`, and again behind the cutover's fence, refuse a foreign key with a row whose parent is on the other side of the
filters, unless the operator drops that key first.
--control has no transfer between the two parts.
"""
from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

with open_group() as source, open_group() as target:
    source.execute_sql(f"""
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1), (2), (101), (102);
        CREATE TABLE transfers (id int PRIMARY KEY, debit_id int REFERENCES accounts ON DELETE CASCADE,
                                credit_id int REFERENCES accounts ON DELETE CASCADE);
        ALTER TABLE transfers REPLICA IDENTITY FULL;
        INSERT INTO transfers VALUES {'(1, 1, 2), (2, 101, 102)' if IS_CONTROL else '(1, 1, 102), (2, 101, 2)'}""")
    for step, *options in (["start", "--table", "accounts WHERE (id > 100)", "--table", "transfers WHERE (debit_id > 100)"], ["cutover"]):
        result = try_migrate(step, source, target, *options)
        if result.returncode != 0:
            assert not IS_CONTROL and "foreign key" in result.stderr, result.stderr
            exit_with_result()
    source.run_script(run_migrate("finish", source, target).stdout).check_returncode()
    check_equal("transfers of both groups", sorted(row for side in (source, target) for row in side.execute_sql("SELECT id FROM transfers")),
                [(1,), (2,)])
    check_equal("transfers of the new group that violate a validated foreign key", target.execute_sql(
        "SELECT id FROM transfers, pg_constraint WHERE conname = 'transfers_credit_id_fkey' AND convalidated "
        "AND credit_id NOT IN (SELECT id FROM accounts)"), [])
exit_with_result()
