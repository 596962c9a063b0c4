"""pg_dump on a replica fails with 40001 when a migration commits on the primary during the dump.

CheckAccessIsUnchanged treats a dropped table, and a new owner beside any changed definition, as a change of
the reader's access. The unread output pipe blocks pg_dump in its first COPY. --control omits the migrations.
"""
import os
import subprocess
import sys

from audit_support import check_equal, execute_sql, exit_with_result, open_group

SETUP = """CREATE USER exporter PASSWORD 'password'; CREATE USER administrator SUPERUSER PASSWORD 'password';
    CREATE ROLE application;
    CREATE TABLE accounts AS SELECT id, repeat('x', 100) AS name FROM generate_series(1, 20000) id;
    CREATE TABLE entries (month int, note text) PARTITION BY LIST (month);
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES IN (1);
    CREATE TABLE transfers AS SELECT 'final row' AS note;
    GRANT SELECT ON ALL TABLES IN SCHEMA public TO exporter"""
MIGRATIONS_BY_ROLE = {
    "exporter": "DROP TABLE entries_1",
    "administrator": "ALTER TABLE transfers OWNER TO application; ALTER TABLE entries ADD amount int"}

with open_group(27700, 2) as group:
    replica_index = 1 - group.get_primary_index()
    primary, replica = group.connect(), group.connect(replica_index)

    def commit_and_replicate(statement):
        execute_sql(primary, statement)
        [(commit_index,)] = execute_sql(primary, "SELECT tallydb_last_commit_index()")
        execute_sql(replica, f"SELECT tallydb_wait_for_index({commit_index})")

    commit_and_replicate(SETUP)
    for role, migration in MIGRATIONS_BY_ROLE.items():
        dsn = f"host=127.0.0.1 port={group.base_port + replica_index} dbname=tallydb user={role}"
        with subprocess.Popen(["pg_dump", dsn], stdout=subprocess.PIPE, text=True,
                              env={**os.environ, "PGPASSWORD": "password"}) as dump:
            if not any(line.startswith("COPY public.accounts") for line in dump.stdout):
                raise RuntimeError(f"pg_dump as role={role} ended before its first COPY")
            if "--control" not in sys.argv:
                commit_and_replicate(migration)
            has_final_row = "final row" in dump.stdout.read()
        check_equal(f"exit code and final row of the dump as {role}", (dump.returncode, has_final_row),
                    (0, True))
exit_with_result()
