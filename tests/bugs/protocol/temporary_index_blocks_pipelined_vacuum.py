"""A pipeline refuses VACUUM with 25001 after a CONCURRENTLY command on a temporary table. PostgreSQL accepts it.

Cause: RunSchemaCommand calls RecordMaintenanceCommand, although PostgreSQL runs such a command in one transaction.
--control uses a permanent table, for which both servers refuse VACUUM.
"""
import sys

from pipeline_comparison_support import compare_pipelines, encode_statement

persistence = "" if "--control" in sys.argv else "TEMPORARY"
compare_pipelines(
    encode_statement(f"CREATE {persistence} TABLE batches (id int UNIQUE)"),
    encode_statement("REINDEX TABLE CONCURRENTLY batches") + encode_statement("VACUUM accounts"),
    encode_statement("CREATE INDEX CONCURRENTLY batch_ids ON batches (id)") + encode_statement("VACUUM accounts"),
    encode_statement("DROP INDEX CONCURRENTLY batch_ids") + encode_statement("VACUUM accounts"),
)
