"""The runbook "Mistaken statement" stops at a deletion that was rolled back, so its restore lacks the lost row.

Cause: its grep accepts a prepare or chunk line, whatever the outcome of that transaction.
"""
from archive_search_support import check_found_deletion
from backup_support import IS_CONTROL

ROLLBACK_STATEMENTS = ["ROLLBACK"] if IS_CONTROL else ["PREPARE TRANSACTION 'payment'", "ROLLBACK PREPARED 'payment'"]
check_found_deletion(["CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds VALUES (1)", "BEGIN; DELETE FROM holds",
                      *ROLLBACK_STATEMENTS, "INSERT INTO holds VALUES (2)", "DELETE FROM holds WHERE id = 2"], "holds", 2)
