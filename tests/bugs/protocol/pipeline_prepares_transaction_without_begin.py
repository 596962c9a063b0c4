"""PREPARE TRANSACTION prepares the implicit transaction of a pipeline. PostgreSQL commits it, with the tag ROLLBACK.

That tag must not confirm a commit, so the statement must fail with 0A000, and neither prepare nor commit.
"""
import sys

from pipeline_comparison_support import BASE_PORT, compare_pipelines, encode_statement, run_pipelines
from servers import TallyServer

PREPARE = encode_statement("PREPARE TRANSACTION 'transfer'")
INSERT = encode_statement("INSERT INTO accounts VALUES (1)")
READS = [encode_statement("SELECT gid FROM pg_prepared_xacts"), encode_statement("SELECT id FROM accounts")]

compare_pipelines(PREPARE, *READS, encode_statement("BEGIN") + INSERT + PREPARE, *READS)
with TallyServer(BASE_PORT + 1) as server:
    actual = run_pipelines(server.dsn, [INSERT + PREPARE, *READS])
expected = [(["INSERT 0 1"], [], "0A000"), (["SELECT 0"], [], None), (["SELECT 0"], [], None)]
if actual != expected:
    sys.exit(f"FAIL: the replies differ\n  expected: {expected}\n  actual:   {actual}")
