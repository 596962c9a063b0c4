"""psql, pgbench, sysbench and PgBouncer."""

import contextlib
import os
import re
import subprocess

import psycopg
import pytest

from support.commands import run_command
from support.paths import POSTGRESQL_BIN_DIRECTORY
from support.ports import PortBlock
from support.replica_group import HOST, query_value
from support.waiting import wait_until

DESCRIBED_SCHEMA = """
    CREATE TABLE owners (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name varchar(40) NOT NULL UNIQUE);
    CREATE TABLE wallets (
        id bigserial PRIMARY KEY, owner_id int REFERENCES owners ON DELETE CASCADE,
        balance numeric(12, 2) NOT NULL DEFAULT 0, opened_at timestamptz DEFAULT now(), CHECK (id > 0));
    CREATE INDEX ON wallets (owner_id, opened_at DESC);
"""


def run_psql(server, *commands, **options):
    arguments = [argument for command in commands for argument in ("-c", command)]
    return run_command(POSTGRESQL_BIN_DIRECTORY / "psql", "-X", "-v", "ON_ERROR_STOP=1", *arguments,
                       env=server.get_environment(), **options)


def run_pgbench(environment, *arguments):
    return run_command(POSTGRESQL_BIN_DIRECTORY / "pgbench", *arguments, env=environment).stdout


def check_pgbench_balances(connection, expected_history_count):
    assert query_value(connection, "SELECT count(*) FROM pgbench_history") == expected_history_count
    assert query_value(connection, "SELECT sum(abalance) FROM pgbench_accounts") == query_value(
        connection, "SELECT sum(delta) FROM pgbench_history")


def test_psql_describes_tables_as_on_postgresql(module_group, postgresql):
    outputs = []
    for server in (module_group, postgresql):
        run_psql(server, DESCRIBED_SCHEMA)
        outputs.append(run_psql(server, r"\d owners", r"\d wallets", r"\d wallets_pkey").stdout)
    assert outputs[0] == outputs[1]
    assert re.search(r"public \| wallets +\| table \| tallydb", run_psql(module_group, r"\dt").stdout)


@pytest.mark.parametrize("content", [
    b'id,name\n1,"a,b"\n2,\xc3\xa9\n',
    b'\xef\xbb\xbfid,name\r\n1,"a,b"\r\n2,\xc3\xa9',
    b'id,name\r"1","a,b"\r 2 ,"\xc3\xa9"\r',
], ids=["clean", "windows", "carriage_returns"])
def test_psql_copy_reads_a_file_as_users_save_it(module_group, tmp_path, content):
    (tmp_path / "in.csv").write_bytes(content)
    run_psql(module_group, "DROP TABLE IF EXISTS names", "CREATE TABLE names (id int PRIMARY KEY, name text)",
             r"\copy names FROM in.csv (FORMAT csv, HEADER MATCH)", r"\copy names TO out.csv CSV",
             cwd=tmp_path)
    assert (tmp_path / "out.csv").read_bytes() == b'1,"a,b"\n2,\xc3\xa9\n'


@pytest.mark.parametrize("content, expected_message", [
    (b"1,a\n\n2,b\n", "The line is empty"),
    (b"1;a\n", "set DELIMITER"),
    (b"1,a\n2,\xe9\n", "invalid byte sequence"),
    (b"1,a\n2,b\r\n", "must end like the first"),
])
def test_psql_copy_names_the_cause_of_a_bad_file(module_group, tmp_path, content, expected_message):
    (tmp_path / "in.csv").write_bytes(content)
    run_psql(module_group, "DROP TABLE IF EXISTS names", "CREATE TABLE names (id int, name text)")
    result = run_psql(module_group, r"\copy names FROM in.csv CSV", cwd=tmp_path, check=False)
    assert expected_message in result.stderr and "COPY names, line" in result.stderr
    assert run_psql(module_group, "COPY names TO STDOUT").stdout == ""


@pytest.mark.parametrize("initialization_steps, protocol", [
    ("dtgvp", "simple"), ("dtGvpf", "extended"), ("dtpg", "prepared")])
def test_pgbench_runs_its_built_in_scripts(module_group, initialization_steps, protocol):
    environment = module_group.get_environment()
    run_pgbench(environment, "-i", "-I", initialization_steps)
    for script in ("tpcb-like", "simple-update", "select-only"):
        output = run_pgbench(environment, "-n", "-b", script, "-M", protocol, "-c", 8, "-t", 25)
        assert "actually processed: 200/200" in output
    with module_group.connect() as connection:
        check_pgbench_balances(connection, expected_history_count=400)


def test_sysbench_runs_oltp_read_write(module_group):
    options = module_group.get_connection_options()
    arguments = [
        "sysbench", "oltp_read_write", "--db-driver=pgsql", f"--pgsql-host={HOST}",
        f"--pgsql-port={module_group.wait_for_primary().sql_port}", f"--pgsql-user={options['user']}",
        f"--pgsql-password={options['password']}", f"--pgsql-db={options['dbname']}", "--tables=2",
        "--table-size=5000", "--threads=4", "--events=400", "--time=0"
    ]
    run_command(*arguments, "prepare")
    assert re.search(r"transactions: +400 ", run_command(*arguments, "run").stdout)
    with module_group.connect() as connection:
        assert query_value(connection, "SELECT count(*) FROM sbtest1") == 5000
    run_command(*arguments, "cleanup")


@contextlib.contextmanager
def run_pgbouncer(group, directory, pool_mode, *settings):
    """Yields the libpq environment of a PgBouncer in front of the primary."""
    options = group.get_connection_options()
    with PortBlock() as ports:
        (directory / "users.txt").write_text(f'"{options["user"]}" "{options["password"]}"\n')
        (directory / "pgbouncer.ini").write_text("\n".join([
            "[databases]", f"* = host={HOST} port={group.wait_for_primary().sql_port}",
            "[pgbouncer]", f"listen_addr = {HOST}", f"listen_port = {ports.base_port}", "unix_socket_dir =",
            "auth_type = scram-sha-256", "auth_file = users.txt", f"pool_mode = {pool_mode}",
            "default_pool_size = 3", *settings]))
        directory.chmod(0o755)
        # PgBouncer refuses to run as root.
        process = subprocess.Popen(["/usr/sbin/pgbouncer", "pgbouncer.ini"], cwd=directory,
                                   user="nobody" if os.geteuid() == 0 else None)
        try:
            wait_until(lambda: group.connect(host=HOST, port=ports.base_port).close() or True,
                       "PgBouncer accepts connections", ignored_errors=psycopg.OperationalError)
            yield {**group.get_environment(), "PGHOST": HOST, "PGPORT": str(ports.base_port)}
        finally:
            process.kill()
            process.wait()


@pytest.mark.parametrize("pool_mode, arguments", [("transaction", []), ("session", ["--connect"])])
def test_pgbouncer_pools_connections(module_group, tmp_path, pool_mode, arguments):
    with run_pgbouncer(module_group, tmp_path, pool_mode) as environment:
        run_pgbench(environment, "-i")
        output = run_pgbench(environment, "-M", "extended", "-c", 6, "-j", 6, "-t", 10, *arguments)
    assert "actually processed: 60/60" in output
    with module_group.connect() as connection:
        check_pgbench_balances(connection, expected_history_count=60)


@pytest.mark.parametrize("query", ["SELECT usename, passwd FROM pg_shadow WHERE usename = $1",
                                   "SELECT * FROM find_user($1)"])
def test_pgbouncer_authenticates_with_a_query(module_group, tmp_path, query):
    with module_group.connect() as connection:
        connection.execute("""
            DROP ROLE IF EXISTS teller; CREATE USER teller PASSWORD 'secret';
            CREATE OR REPLACE FUNCTION find_user(login text, OUT name text, OUT verifier text)
            SECURITY DEFINER LANGUAGE sql AS 'SELECT usename, passwd FROM pg_shadow WHERE usename = login'""")
        settings = [f"auth_user = {connection.info.user}", f"auth_query = {query}"]
    with run_pgbouncer(module_group, tmp_path, "transaction", *settings) as environment:
        options = {"host": HOST, "port": environment["PGPORT"], "user": "teller"}
        with module_group.connect(**options, password="secret") as connection:
            assert connection.execute("SELECT current_user").fetchone() == ("teller",)
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            module_group.connect(**options, password="other")
