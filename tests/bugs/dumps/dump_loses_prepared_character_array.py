# flags: long 0.1.0
"""After an upgrade from 0.1.0, a dump does not restore a row that was prepared during the finalization (22001).

Cause: the migration widened a character(1)[] column only if a committed row had a longer element. --control commits first.
"""
from audit_support import exit_with_result
from upgrade_support import IS_CONTROL
from upgraded_dump_support import check_restored_table

check_restored_table(f"""
    BEGIN; CREATE TABLE markets AS SELECT array_agg('EUR'::char(3)) AS currencies; COMMIT;
    BEGIN; CREATE TABLE new_markets AS SELECT * FROM markets WHERE false; COMMIT;
    BEGIN; INSERT INTO new_markets TABLE markets; {"COMMIT" if IS_CONTROL else "PREPARE TRANSACTION 'market'"}""",
                     "new_markets", "SELECT" if IS_CONTROL else "COMMIT PREPARED 'market'")
exit_with_result()
