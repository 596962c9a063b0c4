# flags: open
"""After `pg_dumpall --roles-only` is restored into another group, the dumped hash is the superuser's password.

Neither group's real password logs in any longer, so the operator is locked out, and whoever can read the dump logs in as
`tallydb`. A restore into PostgreSQL has the same effect. PgBouncer's `auth_query` also cannot authenticate `tallydb`.

Promises: S66 (`pg_dumpall` works in both directions) and S65 (`auth_query`).

Cause: MakeRandomPasswordVerifiers (src/base/scram.cc) stores two verifiers, separated by a space, for a generated password.
pg_authid and pg_shadow (src/sql/system/catalog_tables.cc) print both. That is no valid verifier, so SetPassword
(src/sql/ddl/role_statements.cc), like PostgreSQL, hashes it as a plaintext password. PgBouncer takes it for plaintext too.

--control sets the same password again with ALTER ROLE before the dump, which stores one verifier.
"""
import os
import re
import subprocess

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, open_group
from clients_support import IS_CONTROL, format_dsn, run_pgbouncer

POSTGRESQL_BIN = os.environ.get("POSTGRESQL_BIN", "/usr/lib/postgresql/15/bin")


def can_log_in(port, password):
    try:
        with open_connection([port], password) as connection:
            return execute_sql(connection, "SELECT current_user") == [("tallydb",)]
    except psycopg2.OperationalError:
        return False


with open_group(27500, 1) as source, open_group(27600, 1) as target:
    execute_sql(source.connect(), "CREATE ROLE pooler SUPERUSER LOGIN PASSWORD 'secret'")
    if IS_CONTROL:
        execute_sql(source.connect(), "ALTER ROLE tallydb PASSWORD %s", [source.password])
    dump = subprocess.run([f"{POSTGRESQL_BIN}/pg_dumpall", "--roles-only", "--database", "tallydb", "--dbname", format_dsn(source)],
                          check=True, capture_output=True, text=True).stdout
    # CREATE ROLE tallydb fails, as that of the bootstrap superuser does in PostgreSQL.
    subprocess.run([f"{POSTGRESQL_BIN}/psql", "-X", format_dsn(target)], input=dump, check=True, capture_output=True, text=True)
    dumped_hash = re.search(r"ALTER ROLE tallydb WITH .* PASSWORD '([^']+)'", dump)
    check_equal("the dumped hash logs in as the target's superuser", bool(dumped_hash) and can_log_in(target.base_port, dumped_hash[1]), False)
    check_equal("the source's or the target's password logs in",
                can_log_in(target.base_port, source.password) or can_log_in(target.base_port, target.password), True)
    with run_pgbouncer(source, source.base_port, {"pooler": "secret"}, "auth_user = pooler") as port:
        check_equal("the source's password logs in through PgBouncer's auth_query", can_log_in(port, source.password), True)
exit_with_result()
