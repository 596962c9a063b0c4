"""Random role statements of several roles give the results of PostgreSQL 18, which has the rules of 16."""

import random

import psycopg
import pytest

from support.postgresql_18 import install_postgresql_18
from support.postgresql_server import PostgresqlServer

ROLE_COUNT = 6
STATEMENT_COUNT = 400
ATTRIBUTES = [
    "CREATEROLE",
    "CREATEROLE",
    "NOCREATEROLE",
    "LOGIN",
    "NOSUPERUSER",
    "REPLICATION",
    "NOREPLICATION",
    "CONNECTION LIMIT 3",
    "PASSWORD NULL",
]
STATE_QUERIES = [
    "SELECT rolname, rolsuper, rolcreaterole, rolcanlogin, rolreplication, rolconnlimit, rolconfig "
    "FROM pg_roles "
    "WHERE rolname LIKE %s",
    "SELECT roleid::regrole::text, member::regrole::text, nullif(grantor, 10)::regrole::text, "
    "admin_option, "
    "inherit_option, set_option FROM pg_auth_members WHERE inherit_option AND member::regrole::text LIKE %s",
    "SELECT a.rolname, b.rolname, pg_has_role(a.oid, b.oid, 'USAGE'), pg_has_role(a.oid, b.oid, 'MEMBER'), "
    "pg_has_role(a.oid, b.oid, 'MEMBER WITH ADMIN OPTION') FROM pg_roles a, pg_roles b "
    "WHERE a.rolname LIKE %s AND b.rolname !~ '^pg_' AND b.oid <> 10 "
    "AND split_part(a.rolname, '_', 1) = split_part(b.rolname, '_', 1)",
]


@pytest.fixture(scope="module")
def postgresql_18():
    server = PostgresqlServer(install_postgresql_18())
    try:
        server.start()
        yield server
    finally:
        server.close()


def generate_statement(generator, names):
    role, other = generator.sample(names, 2)
    attribute = generator.choice(ATTRIBUTES + ["SUPERUSER"] * (generator.random() < 0.3))
    clause = generator.choice(["", "", "", f"IN ROLE {other}", f"ROLE {other}", f"ADMIN {other}"])
    behavior = generator.choice(["", "CASCADE"])
    grantor = generator.choice(["", "", f"GRANTED BY {generator.choice(names)}"])
    return generator.choice(
        [
            *[f"CREATE ROLE {role} {attribute} {clause}"] * 3,
            f"ALTER ROLE {role} {attribute}",
            f"DROP ROLE {role}",
            f"ALTER ROLE {role} SET work_mem = '8MB'",
            f"GRANT {role} TO {other} {grantor}",
            *[f"GRANT {role} TO {other} WITH ADMIN OPTION {grantor}"] * 2,
            f"REVOKE {role} FROM {other} {grantor} {behavior}",
            f"REVOKE ADMIN OPTION FOR {role} FROM {other} {grantor} {behavior}",
        ]
    )


def get_sqlstate(connection, role, statement):
    try:
        with connection.transaction():
            connection.execute(f"SET LOCAL ROLE {role}; {statement}")
    except psycopg.Error as error:
        return error.sqlstate
    return None


def read_state(connection, prefix):
    return [
        sorted(connection.execute(query, [prefix.replace("_", r"\_") + "%"]).fetchall(), key=repr)
        for query in STATE_QUERIES
    ]


def differs_as_documented(statement, roles, memberships):
    """A superuser revokes the grants of every grantor, and can name a grantor without the option."""
    if "GRANTED BY" in statement:
        role, grantor = statement.split()[1], statement.split()[-1]
        if statement.startswith("GRANT") and not any(
                row[:2] == (role, grantor) and row[3] for row in memberships):
            return True
        return any(is_superuser and f"GRANTED BY {name}" in statement for name, is_superuser, *_ in roles)
    return statement.startswith("REVOKE") and any(row[2] for row in memberships)


def test_random_role_statements(single_node_group, postgresql_18, seed):
    generator = random.Random(seed)
    prefix = f"r{seed}_"
    names = [f"{prefix}{index}" for index in range(ROLE_COUNT)]
    delegated_count = 0
    with single_node_group.connect() as actual, postgresql_18.connect() as expected:
        for _ in range(STATEMENT_COUNT):
            roles, memberships, _ = read_state(expected, prefix)
            name, is_superuser = generator.choice([("NONE", True), *(row[:2] for row in roles)])
            statement = generate_statement(generator, names)
            if is_superuser and differs_as_documented(statement, roles, memberships):
                continue
            expected_sqlstate = get_sqlstate(expected, name, statement)
            sqlstate = get_sqlstate(actual, name, statement)
            assert (sqlstate is None) == (expected_sqlstate is None), (
                name,
                statement,
                sqlstate,
                expected_sqlstate,
            )
            assert read_state(actual, prefix) == read_state(expected, prefix), (name, statement)
            delegated_count += sqlstate is None and not is_superuser
    assert delegated_count > 0
