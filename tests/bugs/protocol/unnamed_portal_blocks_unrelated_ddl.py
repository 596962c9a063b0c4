"""DDL in a named portal fails with 55006 on a relation that the finished query of the unnamed portal does not scan.

Cause: PortalTable::ListUncommittedCursorPlans lists the unnamed portal, and OpenTableGuard protects every relation of its plan.
--control runs the DDL in the unnamed portal.
"""
import sys

from pipeline_comparison_support import compare_pipelines, encode_statement

portal_name = "" if "--control" in sys.argv else "portal"
compare_pipelines(
    encode_statement("SELECT * FROM accounts WHERE 1 = 0") + encode_statement("ALTER TABLE accounts ADD note text", portal_name),
    encode_statement("TABLE accounts") + encode_statement("REINDEX TABLE accounts", portal_name),
    encode_statement("CREATE VIEW account_ids AS SELECT id FROM accounts"),
    encode_statement("TABLE account_ids") + encode_statement("DROP VIEW account_ids", portal_name),
)
