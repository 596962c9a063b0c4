# flags: long
"""A group is split twice. The second new group has a dump of the schema, and its fence refuses one INSERT before `start` is repeated or
run with --existing-schema. After the cutover, the two new groups issue the same ids.

Promise: docs/migration.md (the sides take alternate values of a shared sequence); no id is issued by two groups.
Cause: HaveDisjointSeries (src/cli/migration_sequences.cc) infers from a call before `start` that a sequence owns its series. The dump
gave it START 1 INCREMENT 2, which is the series of the first new group. --control omits the INSERT.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate


def start_split(target, tenant, *options):
    run_migrate("start", source, target, "--table", f"payments WHERE (tenant = {tenant})", *options)


def finish_split(target):
    assert source.run_script(run_migrate("finish", source, target).stdout).returncode == 0


with open_group() as source, open_group() as first, open_group() as second:
    source.execute_sql("""CREATE TABLE payments (tenant int, id bigserial, PRIMARY KEY (tenant, id));
        COMMENT ON SEQUENCE payments_id_seq IS 'Payment ids';
        INSERT INTO payments (tenant) SELECT n % 3 FROM generate_series(1, 30) n""")
    start_split(first, 1)
    run_migrate("cutover", source, first)
    finish_split(first)

    start_split(second, 2)
    if not IS_CONTROL:
        assert second.try_sql("INSERT INTO payments (tenant) VALUES (2)").startswith("25006")
    assert second.run_script(run_migrate("finish", source, second).stdout).returncode == 0
    start_split(second, 2, "--existing-schema")
    run_migrate("cutover", source, second)
    finish_split(second)

    ids = [row[0] for tenant, group in enumerate([source, first, second])
           for row in group.execute_sql(f"INSERT INTO payments (tenant) SELECT {tenant} FROM generate_series(1, 10) RETURNING id")]
    check_equal("ids that two groups have issued", sorted({value for value in ids if ids.count(value) > 1}), [])
    for group in (source, first, second):
        [(comment,)] = group.execute_sql("SELECT obj_description('payments_id_seq'::regclass, 'pg_class')")
        check_equal("first line of the comment", comment.splitlines()[0], "Payment ids")
exit_with_result()
