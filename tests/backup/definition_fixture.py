"""Creates the fixtures of test_version1_definitions.py.

Usage, with the release in TALLYDB_BUILD_DIRECTORY, first 0.1.0 and then 0.2.0:
PYTHONPATH=tests python3 tests/backup/definition_fixture.py RELEASE
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from format_fixture import DATA_NAMES, FIXTURE_DIRECTORY, PASSWORD, initialize_node, install_stored_data
from support.commands import run_tallydb
from support.standalone_node import StandaloneNode

# Each gives another result, or an error, in a statement of a later release.
CHANGED_EXPRESSIONS = [
    "'a-b' ~ '^[a-z0-9-_]+$'", r"'a.b' ~ '^[\w-.]+$'::text", "'a' !~ '^.{1,500}$'", r"'é' ~ '^\p{L}+$'",
    r"'AB' ~ '^\x41B'", r"'é' ~ '\w'", r"'Éa' ~* 'é\pL'", r"'a' !~* 'A\z'", r"E'a\nb' ~ '(?m)a.b'",
    r"'é' ~ ANY (ARRAY['\pL'])", r"'é'::char(1) ~ ('\p' || 'L')", r"substring('a1é' FROM '\d(\pL)')",
    "regexp_match('aB', '((?i:b))(c)?')", r"regexp_replace('é1', '(\pL)|', '<\1>', 'g')",
    r"regexp_replace('', '\pL*', 'x')", """lower('{"a": "É"}'::jsonb ->> 'a')""", "'É' ILIKE 'é'",
    """upper('é' COLLATE "default")""", "hashtext('a')", "hashtextextended('a', 1)"]
DEFINITIONS = [
    "CREATE TABLE expressions (id int)",
    *(f"ALTER TABLE expressions ADD c{index} text DEFAULT ({expression})::text "
      f"CHECK (c{index} = ({expression})::text)" for index, expression in enumerate(CHANGED_EXPRESSIONS)),
    "INSERT INTO expressions DEFAULT VALUES",
    r"""CREATE TABLE payees (code int, name text);
    CREATE UNIQUE INDEX ON payees (code) WHERE name ~ '^[\w-.]+$';
    INSERT INTO payees VALUES (1, 'a.b'), (1, 'é')""",
    """CREATE TABLE names (declared text COLLATE "C" CHECK (declared = lower(declared)), plain varchar(9));
    CREATE UNIQUE INDEX ON names (declared) WHERE lower(plain) = 'éva';
    INSERT INTO names VALUES ('Éva', 'Éva')""",
    """CREATE TABLE invoices (number int, issued_on date DEFAULT '3/1/2024' CHECK (issued_on >= '2/1/2024'),
        due_at timestamp DEFAULT timestamp '3/1/2024 10:00', reminded_on date[] DEFAULT '{3/1/2024}');
    CREATE UNIQUE INDEX ON invoices (number) WHERE issued_on < '3/1/2024'""",
    """CREATE SEQUENCE numbers START 1000;
    CREATE TABLE receipts (a int DEFAULT nextval('numbers'::pg_catalog.regclass),
        b int DEFAULT nextval(regclass('numbers')), c int DEFAULT nextval('numbers'::text),
        d int DEFAULT nextval(CAST('numbers'::varchar(9) AS regclass)),
        e text DEFAULT 'numbers'::regclass)""",
    """CREATE TABLE watched (relation regclass, name text);
    INSERT INTO watched SELECT oid, oid::regclass::text FROM pg_class WHERE relnamespace <> 2200""",
    "CREATE ROLE auditor; CREATE ROLE clerk; CREATE TABLE postings (amount int)",
    """BEGIN; SELECT pg_advisory_xact_lock(hashtext('wallet-1') % 1000); INSERT INTO postings VALUES (-80);
    PREPARE TRANSACTION 'withdrawal'""",
    "BEGIN; CREATE ROLE merchant; ALTER ROLE clerk LOGIN; PREPARE TRANSACTION 'roles'",
    r"BEGIN; CREATE TABLE late (name text CHECK (name ~ '\pL')); PREPARE TRANSACTION 'table'",
]
STATEMENT_OF_RELEASE_2 = """DELETE FROM watched;
    INSERT INTO watched SELECT oid, oid::regclass::text FROM pg_class WHERE relnamespace <> 2200"""


def extract_fixture(release, directory):
    with tarfile.open(FIXTURE_DIRECTORY / f"definitions-{release}.tar.gz") as archive:
        archive.extractall(directory)
    return directory


def create_fixture(directory, release):
    with StandaloneNode(directory / "node", PASSWORD) as node:
        if release == "0.1.0":
            initialize_node(node)
            with node.start() as connection:
                for statement in DEFINITIONS:
                    connection.execute(statement)
        else:
            install_stored_data(extract_fixture("0.1.0", directory / "stored"), node)
            with node.start() as connection:
                run_tallydb("upgrade", "finalize", "--data-dir", node.data_directory)
                connection.execute(STATEMENT_OF_RELEASE_2)
        run_tallydb("backup", "--data-dir", node.data_directory, "--repository", directory / "repository")
    with tarfile.open(FIXTURE_DIRECTORY / f"definitions-{release}.tar.gz", "x:gz") as archive:
        archive.add(directory / "repository", "repository")
        for name in DATA_NAMES:
            archive.add(node.data_directory / name, f"node/{name}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_fixture(Path(temporary_directory), sys.argv[1])
