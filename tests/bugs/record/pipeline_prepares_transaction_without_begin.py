"""PREPARE TRANSACTION prepares the implicit transaction of a pipeline. PostgreSQL commits it, with the tag ROLLBACK."""
from pipeline_comparison_support import compare_pipelines, encode_statement

compare_pipelines(
    encode_statement("INSERT INTO accounts VALUES (1)") + encode_statement("PREPARE TRANSACTION 'transfer'"),
    encode_statement("SELECT gid FROM pg_prepared_xacts"),
    encode_statement("SELECT id FROM accounts"),
)
