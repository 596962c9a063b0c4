# flags: long 0.1.0
"""A dump does not restore a table whose default casts the former name of a sequence of release 0.1.0 to regclass (42P01).

Cause: DeferMissingSequenceLookups (src/sql/deparser/version1_text.cc) rewrites only an argument without a cast. --control omits the rename.
"""
from audit_support import exit_with_result
from upgrade_support import IS_CONTROL
from upgraded_dump_support import check_restored_table

rename_sql = "" if IS_CONTROL else "ALTER SEQUENCE numbers RENAME TO batch_numbers"
check_restored_table(f"""CREATE SEQUENCE numbers; CREATE TABLE entries (batch bigint DEFAULT currval('numbers'::regclass));
    INSERT INTO entries VALUES (1); {rename_sql}""", "entries")
exit_with_result()
