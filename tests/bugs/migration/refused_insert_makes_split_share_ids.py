# flags: long
"""A group is split twice. Before the second cutover, a client sends one INSERT to the new group, whose fence refuses it with 25006.
After the cutover, the two new groups issue the same ids.

Promise: docs/migration.md (the sides take alternate values of a shared sequence); no id is issued by two groups.
Cause: HaveDisjointSeries (src/cli/migration_sequences.cc) takes a called sequence of the target for the owner of its series. The schema
copy gave it START 1 INCREMENT 2, which is the series of the first new group, and the refused INSERT has called `nextval`.
--control omits that INSERT.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate

with open_group() as source, open_group() as first, open_group() as second:
    source.execute_sql("""CREATE TABLE payments (tenant int, id bigserial, PRIMARY KEY (tenant, id));
        INSERT INTO payments (tenant) SELECT n % 3 FROM generate_series(1, 30) n""")
    for tenant, target in [(1, first), (2, second)]:
        name = ["--name", f"tenant_{tenant}"]
        run_migrate("start", source, target, *name, "--table", f"payments WHERE (tenant = {tenant})")
        if target is second and not IS_CONTROL:
            assert target.try_sql("INSERT INTO payments (tenant) VALUES (2)").startswith("25006")
        run_migrate("cutover", source, target, *name)
        assert source.run_script(run_migrate("finish", source, target, *name).stdout).returncode == 0
    ids = [row[0] for tenant, group in enumerate([source, first, second])
           for row in group.execute_sql(f"INSERT INTO payments (tenant) SELECT {tenant} FROM generate_series(1, 10) RETURNING id")]
    check_equal("ids that two groups have issued", sorted({value for value in ids if ids.count(value) > 1}), [])
exit_with_result()
