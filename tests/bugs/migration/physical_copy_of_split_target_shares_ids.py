# flags: long
"""A group is split twice. The second target is a physical copy of the first, a PostgreSQL server. Both then issue the same ids.

Promise: docs/migration.md (the sides take alternate values of a shared sequence); no id is issued by two groups.
Cause: a sequence's comment names the database that owns its series, and a physical copy has the id of its original.
--control copies the server before the first split.
"""
import shutil
import subprocess

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, run_migrate


def copy_server(original, copy):
    with original.server.stop_temporarily() as original_directory, copy.server.stop_temporarily() as copy_directory:
        start_options = (copy_directory / "postmaster.opts").read_text()
        shutil.rmtree(copy_directory)
        subprocess.run(["cp", "-a", original_directory, copy_directory], check=True)
        (copy_directory / "postmaster.opts").write_text(start_options)


def run_split(target, tenant):
    run_migrate("start", source, target, "--table", f"payments WHERE (tenant = {tenant})", "--existing-schema")
    run_migrate("cutover", source, target)
    assert source.run_script(run_migrate("finish", source, target).stdout).returncode == 0


with open_group() as source, open_postgresql() as first, open_postgresql() as second:
    for side in (source, first):
        side.execute_sql("CREATE TABLE payments (tenant int, id bigserial, PRIMARY KEY (tenant, id))")
    source.execute_sql("INSERT INTO payments (tenant) SELECT n % 3 FROM generate_series(1, 30) n")
    if IS_CONTROL:
        copy_server(first, second)
    run_split(first, 1)
    if not IS_CONTROL:
        copy_server(first, second)
    second.execute_sql("TRUNCATE payments")
    run_split(second, 2)

    ids = [row[0] for tenant, side in enumerate([source, first, second])
           for row in side.execute_sql(f"INSERT INTO payments (tenant) SELECT {tenant} FROM generate_series(1, 100) RETURNING id")]
    check_equal("ids that two sides have issued", sorted({value for value in ids if ids.count(value) > 1}), [])
exit_with_result()
