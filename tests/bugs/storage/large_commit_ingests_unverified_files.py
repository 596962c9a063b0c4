"""A large commit is acknowledged although one of its staged files is damaged, and a single node then loses the rows (P1).

StagingArea::ListVerifiedFiles reads only the first 32 MiB, and the commit deletes the chunks from which the files can be rebuilt.
--control omits the damage.
"""
import signal

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from storage_support import IS_CONTROL

with open_group(15600, 1, ["memory_budget_mb=256"]) as group:
    connection = group.connect()
    execute_sql(connection, "CREATE TABLE documents (id int PRIMARY KEY, content text)")
    execute_sql(connection, """BEGIN;
        INSERT INTO documents SELECT id, content FROM generate_series(1, 300) id,
            (SELECT string_agg(md5(n::text), '') content FROM generate_series(1, 5000) n) incompressible;
        PREPARE TRANSACTION 'load'""")
    paths = sorted(group.get_node_directory(0).glob("engine/staging/*/*.sst"))
    assert sum(path.stat().st_size for path in paths) > 40 << 20, "the staged files are too small"
    if not IS_CONTROL:
        content = bytearray(paths[-1].read_bytes())
        content[len(content) // 2] ^= 0xFF
        paths[-1].write_bytes(content)
    execute_sql(connection, "COMMIT PREPARED 'load'")
    group.stop_node(0, signal.SIGKILL)
    group.start_node(0)
    check_equal("acknowledged rows", try_sql(group.connect(), "SELECT count(*), min(length(content)) FROM documents"), [(300, 160000)])
exit_with_result()
