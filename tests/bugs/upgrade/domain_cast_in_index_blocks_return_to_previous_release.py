# flags: open long 0.3.0
"""Before `upgrade finalize`, an index or generated column accepts a conversion to a domain, which release 0.3.0 cannot handle.

Release 0.3.0 refuses these definitions with 42P17, and this one stores them at format version 3. After the return to 0.3.0, its `verify`
ends with SIGSEGV if the domain's CHECK calls a function, a rewrite of the table fails with 42P17, and a row that violates a later
NOT VALID constraint of the domain cannot be deleted.

Promises O40 (any node can return) and O41 (DDL that 0.3.0 would misread fails with 55000).
Cause: the immutability check of index expressions, predicates and generated columns now accepts a domain conversion, without a call of
RequireGroupFormat. SchemaEditor::SelectConversionRules (src/sql/ddl/schema_editor.cc) covers only implicit casts.
--control casts to text instead of the domain.
"""
import os
import signal

import psycopg2

from operator_support import EXECUTABLE, IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb

PREVIOUS_EXECUTABLE = os.environ["TALLYDB_0_3_0"]

with open_operated_group() as group:
    group.found_group(1, executable=PREVIOUS_EXECUTABLE)
    node, problems = group.nodes[0], []
    group.execute_sql("""CREATE FUNCTION is_currency(text) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT length($1) = 3';
        CREATE DOMAIN currency AS text CHECK (is_currency(VALUE));
        CREATE TABLE wallets (id int PRIMARY KEY, code text, balance int); INSERT INTO wallets VALUES (1, 'EUR', 0), (2, 'dem', 0)""")
    node.stop_server(signal.SIGTERM)
    node.executable = EXECUTABLE
    node.start_server()
    try:
        group.execute_sql(f"CREATE INDEX ON wallets ((code::{'text' if IS_CONTROL else 'currency'}))")
    except psycopg2.errors.ObjectNotInPrerequisiteState:
        exit_with_verdict("")
    node.stop_server(signal.SIGTERM)

    if exit_code := run_tallydb("verify", "--data-dir", node.directory, check=False, executable=PREVIOUS_EXECUTABLE).returncode:
        problems.append(f"verify of 0.3.0 exits with {exit_code}")
    node.executable = PREVIOUS_EXECUTABLE
    node.start_server()
    for statement in ("ALTER TABLE wallets ALTER balance TYPE bigint", "ALTER DOMAIN currency ADD CHECK (VALUE = upper(VALUE)) NOT VALID",
                      "DELETE FROM wallets WHERE id = 2"):
        try:
            group.execute_sql(statement)
        except psycopg2.Error as error:
            problems.append(f"{statement} fails with {error.pgcode}")
    exit_with_verdict("; ".join(problems))
