"""The runbook "Mistaken statement" silently misses a partition in public whose name has a period or double quote.

Cause: its query returns relname, but the log dump quotes such a name.
"""
from archive_search_support import check_found_deletion
from backup_support import IS_CONTROL

PARTITION_NAME = "transfers_2027" if IS_CONTROL else "transfers.2027"
check_found_deletion(["CREATE TABLE transfers (id int PRIMARY KEY) PARTITION BY LIST (id)",
                      f'CREATE TABLE "{PARTITION_NAME}" PARTITION OF transfers DEFAULT',
                      "INSERT INTO transfers VALUES (1)", "DELETE FROM transfers"], "transfers", 1)
