"""Execute of a failed ROLLBACK TO portal gives 55000. PostgreSQL gives 25P02."""
from pipeline_comparison_support import compare_pipelines, encode_statement
from protocol_support import encode_execute

compare_pipelines(
    encode_statement("BEGIN") + encode_statement("ROLLBACK TO undefined_savepoint"),
    encode_execute(),
)
