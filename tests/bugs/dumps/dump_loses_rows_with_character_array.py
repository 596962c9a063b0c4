# flags: long 0.1.0
"""After an upgrade from 0.1.0, a dump does not restore the rows of a CREATE TABLE AS with a bpchar[] column (22001).

Cause: 0.1.0 declared that column as character(1)[], and stored longer elements in it. --control casts the array to char(3)[].
"""
from audit_support import exit_with_result
from upgrade_support import IS_CONTROL
from upgraded_dump_support import check_restored_table

cast = "::char(3)[]" if IS_CONTROL else ""
check_restored_table(f"CREATE TABLE markets AS SELECT array_agg('EUR'::char(3)){cast} AS currencies", "markets")
exit_with_result()
