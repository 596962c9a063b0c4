"""A statement that commits closes its portal. In PostgreSQL a second Execute gives 55000, and reuse of the name 42P03."""
from pipeline_comparison_support import compare_pipelines, encode_statement
from protocol_support import encode_execute

compare_pipelines(
    encode_statement("CALL commit_transaction()") + encode_execute(),
    encode_statement("CALL commit_transaction()", "portal") + encode_statement("SELECT 1", "portal"),
    encode_statement("REINDEX TABLE CONCURRENTLY accounts") + encode_execute(),
    encode_statement("REINDEX TABLE CONCURRENTLY accounts", "portal") + encode_statement("SELECT 1", "portal"),
)
