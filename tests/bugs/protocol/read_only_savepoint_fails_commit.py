"""COMMIT and PREPARE TRANSACTION fail with 25006 if a foreign key check is pending and an unreleased savepoint is read-only.

Cause: CheckCanLockRows (src/sql/executor/writes/trigger_queue.cc) reads the savepoint's access mode. PostgreSQL first releases the savepoints.
--control releases the savepoint.
"""
import sys

from pipeline_comparison_support import compare_pipelines, encode_statement

statements = ["BEGIN", "INSERT INTO holds VALUES (1)", "SAVEPOINT report", "SET TRANSACTION READ ONLY"]
if "--control" in sys.argv:
    statements.append("RELEASE report")
transaction_messages = b"".join(map(encode_statement, statements))
compare_pipelines(
    encode_statement("CREATE TABLE holds (account_id int REFERENCES accounts (id) INITIALLY DEFERRED)"),
    encode_statement("INSERT INTO accounts VALUES (1)"),
    transaction_messages + encode_statement("COMMIT"),
    transaction_messages + encode_statement("PREPARE TRANSACTION 'payment'"),
    encode_statement("TABLE holds"),
)
