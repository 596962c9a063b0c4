"""Each script in schema_features/ has PostgreSQL's results.

A statement ends at a semicolon at the end of a line, outside $$ quotes. It must succeed unless it starts
with "!", in which case it must fail with PostgreSQL's SQLSTATE.
"""

import contextlib
import pathlib
import re

import pytest

from differential.server_pair import FORMATS

SCRIPT_PATHS = sorted((pathlib.Path(__file__).parent / "schema_features").glob("*.sql"))


def split_statements(script):
    script = re.sub(r"(?m)^--.*", "", script)
    return re.findall(r"(?s)\s*((?:\$\$.*?\$\$|.)+?);\n", script)


@contextlib.contextmanager
def use_private_schema(servers):
    servers.execute("CREATE SCHEMA feature; SET search_path = feature")
    try:
        yield
    finally:
        servers.execute("ROLLBACK")
        servers.execute("DISCARD ALL")
        servers.execute("DROP SCHEMA feature CASCADE; DROP ROLE IF EXISTS feature_owner, feature_user")


@pytest.mark.parametrize("result_format", FORMATS)
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_script(servers, path, result_format):
    with use_private_schema(servers):
        for statement in split_statements(path.read_text()):
            expected = servers.compare(statement.removeprefix("!"), is_ordered="ORDER BY" in statement,
                                       result_format=result_format)
            assert (expected.sqlstate is not None) == statement.startswith("!"), (statement, expected)
        servers.assert_no_differences(minimum_success_count=10)


def test_lock_privileges(servers):
    with use_private_schema(servers):
        servers.execute("CREATE ROLE feature_user; GRANT USAGE ON SCHEMA feature TO feature_user")
        for privilege in ("SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE", "REFERENCES"):
            servers.execute(f"CREATE TABLE items (); GRANT {privilege} ON items TO feature_user")
            for mode in ("ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE", "ACCESS EXCLUSIVE"):
                servers.compare(f"BEGIN; SET LOCAL ROLE feature_user; LOCK items IN {mode} MODE")
                servers.compare("ROLLBACK")
            servers.compare("DROP TABLE items")
        servers.assert_no_differences(minimum_success_count=50)


def test_rename_does_not_rebind_a_policy_to_an_outer_column(servers):
    with use_private_schema(servers):
        servers.execute("""
            CREATE ROLE feature_user; GRANT USAGE ON SCHEMA feature TO feature_user;
            CREATE TABLE documents (id int, level int); INSERT INTO documents VALUES (1, 1), (2, 2);
            CREATE TABLE clearances (id int); INSERT INTO clearances VALUES (1);
            CREATE POLICY by_level ON documents
              USING (EXISTS (SELECT FROM clearances WHERE id = documents.level));
            ALTER TABLE documents ENABLE ROW LEVEL SECURITY;
            GRANT SELECT ON documents, clearances TO feature_user""")
        servers.compare_if_supported("ALTER TABLE clearances RENAME id TO level")
        assert len(servers.compare("SET ROLE feature_user; TABLE documents").rows) == 1
        servers.assert_no_differences(minimum_success_count=1)


def test_foreign_key_validation_does_not_bypass_forced_policies(servers):
    with use_private_schema(servers):
        servers.execute("""
            CREATE ROLE feature_owner; GRANT ALL ON SCHEMA feature TO feature_owner; SET ROLE feature_owner;
            CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int);
            INSERT INTO parents VALUES (1);
            ALTER TABLE parents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""")
        addition = "ALTER TABLE children ADD FOREIGN KEY (id) REFERENCES parents"
        servers.compare(addition)
        servers.compare("INSERT INTO children VALUES (1)")
        servers.compare_if_supported(addition)
        servers.compare(f"{addition} NOT VALID")
        servers.compare_if_supported("ALTER TABLE children VALIDATE CONSTRAINT children_id_fkey1")
        servers.compare(f"ALTER TABLE parents NO FORCE ROW LEVEL SECURITY; {addition}")
        servers.assert_no_differences(minimum_success_count=4)
