"""FETCH from the portal of a SHOW gives 0A000. PostgreSQL returns its row."""
from pipeline_comparison_support import compare_pipelines, encode_statement
from protocol_support import encode_bind, encode_parse

compare_pipelines(
    encode_parse("SHOW transaction_read_only") + encode_bind(portal_name="portal") + encode_statement("FETCH portal"),
)
