"""Roles that manage logins, or read all data, without SUPERUSER."""

import psycopg
import pytest

from support.replica_group import query_value


def test_secrets_manager_replaces_a_login_with_an_open_prepare(start_group):
    group = start_group(3)
    with group.connect() as administrator:
        administrator.execute(
            """
            CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0);
            CREATE ROLE payments; GRANT SELECT, UPDATE ON accounts TO payments;
            CREATE USER manager CREATEROLE PASSWORD 'manager'; GRANT payments TO manager WITH ADMIN OPTION"""
        )
    with group.connect(user="manager", password="manager") as manager:
        for name in ("old_login", "new_login"):
            manager.execute(f"CREATE USER {name} PASSWORD '{name}' IN ROLE payments")
            manager.execute(f"ALTER ROLE {name} SET role = payments")
    with group.connect(user="old_login", password="old_login") as old_login:
        old_login.execute("BEGIN; UPDATE accounts SET balance = 1; PREPARE TRANSACTION 'payment'")
    group.stop()
    group.start()
    with group.connect(user="manager", password="manager") as manager:
        manager.execute("DROP ROLE old_login")
        for statement in (
            "SET ROLE new_login",
            "CREATE ROLE other SUPERUSER",
            "ALTER ROLE tallydb PASSWORD 'other'",
            "GRANT tallydb TO manager",
            "GRANT pg_read_all_data TO manager",
            "DROP ROLE tallydb",
            "ALTER ROLE new_login SET log_min_duration_statement = 1",
            "GRANT payments TO new_login GRANTED BY tallydb",
        ):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                manager.execute(statement)
    with group.connect(user="new_login", password="new_login") as new_login:
        new_login.execute("COMMIT PREPARED 'payment'")
        assert query_value(new_login, "SELECT balance FROM accounts") == 1


def test_superuser_revokes_the_grants_of_every_grantor(start_group):
    with start_group(1).connect() as connection:
        connection.execute(
            """
            CREATE ROLE payments; CREATE ROLE manager; CREATE ROLE teller;
            GRANT payments TO manager WITH ADMIN OPTION; GRANT payments TO teller GRANTED BY manager"""
        )
        assert query_value(connection, "SELECT pg_has_role('teller', 'payments', 'USAGE')")
        connection.execute("REVOKE payments FROM teller")
        assert not query_value(connection, "SELECT pg_has_role('teller', 'payments', 'MEMBER')")


def test_revoke_removes_only_the_grant_of_its_named_grantor(start_group):
    with start_group(1).connect() as connection:
        connection.execute(
            """
            CREATE ROLE payments; CREATE ROLE granted; CREATE ROLE "By"; CREATE ROLE teller;
            GRANT payments TO granted, "By" WITH ADMIN OPTION; GRANT payments TO teller;
            GRANT payments TO teller GRANTED BY granted; GRANT payments TO teller GRANTED BY "By" """
        )
        query = """SELECT array_agg(pg_get_userbyid(grantor)::text ORDER BY grantor) FROM pg_auth_members
            WHERE member = 'teller'::regrole"""
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute('SET LOCAL ROLE granted; REVOKE payments FROM teller GRANTED BY "By"')
        connection.execute("REVOKE payments FROM granted GRANTED BY teller")
        assert query_value(connection, query) == ["tallydb", "granted", "By"]
        connection.execute("SELECT 'é'; REVOKE payments FROM teller granted /**/ by granted CASCADE; SELECT")
        assert query_value(connection, query) == ["tallydb", "By"]
        connection.execute("DO $$ BEGIN REVOKE payments FROM teller GRANTED BY CURRENT_USER; END $$")
        assert query_value(connection, query) == ["By"]


def test_privilege_functions_deny_the_password_tables(start_group):
    with start_group(1).connect() as connection:
        connection.execute("CREATE ROLE analyst IN ROLE pg_read_all_data")
        query = """SELECT array[has_table_privilege(%(role)s, 'pg_authid', 'SELECT'),
            has_column_privilege(%(role)s, 'pg_shadow', 'passwd', 'SELECT'),
            has_table_privilege(%(role)s, 'pg_roles', 'SELECT')]"""
        assert connection.execute(query, {"role": "analyst"}).fetchone()[0] == [False, False, True]
        assert connection.execute(query, {"role": "tallydb"}).fetchone()[0] == [True, True, True]


def test_read_all_data_reads_every_schema_and_writes_nothing(start_group):
    group = start_group(2)
    with group.connect() as administrator:
        administrator.execute(
            """
            CREATE SCHEMA vault; CREATE TABLE vault.cards (id serial PRIMARY KEY);
            INSERT INTO vault.cards DEFAULT VALUES; CREATE TABLE secured AS SELECT 1 AS id;
            ALTER TABLE secured ENABLE ROW LEVEL SECURITY;
            CREATE USER reader PASSWORD 'reader' IN ROLE pg_read_all_data"""
        )
        group.wait_for_replicas()
        for node in group.nodes:
            with node.connect(user="reader", password="reader") as reader:
                assert (
                    reader.execute(
                        """
            SELECT (SELECT count(*) FROM vault.cards), (SELECT count(*) FROM secured),
                    has_schema_privilege('vault', 'USAGE'), has_schema_privilege('vault', 'CREATE')"""
                    ).fetchone()
                    == (1, 0, True, False)
                )
        with group.connect(user="reader", password="reader") as reader:
            for statement in (
                "DELETE FROM vault.cards",
                "SELECT nextval('vault.cards_id_seq')",
                "SELECT * FROM vault.cards FOR UPDATE",
                "TABLE pg_authid",
            ):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    reader.execute(statement)
            reader.execute("TABLE vault.cards", prepare=True)
            administrator.execute("REVOKE pg_read_all_data FROM reader")
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                reader.execute("TABLE vault.cards", prepare=True)
