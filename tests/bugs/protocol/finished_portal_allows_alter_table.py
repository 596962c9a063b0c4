# flags: open
"""ALTER TABLE succeeds while a finished unnamed portal on its table is open. PostgreSQL gives 55006."""
from pipeline_comparison_support import compare_pipelines, encode_statement

compare_pipelines(
    encode_statement("SELECT id FROM accounts") + encode_statement("ALTER TABLE accounts ADD balance int", "portal"),
)
