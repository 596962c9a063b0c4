"""A pipeline accepts VACUUM or REINDEX CONCURRENTLY after one in a named portal. PostgreSQL gives 25001."""
from pipeline_comparison_support import compare_pipelines, encode_statement

compare_pipelines(
    encode_statement("VACUUM accounts", "portal") + encode_statement("VACUUM accounts"),
    encode_statement("REINDEX TABLE CONCURRENTLY accounts", "portal") + encode_statement("REINDEX TABLE CONCURRENTLY accounts"),
)
