"""After one wrong read from its disk, a node without peers refuses writes indefinitely (C32, C37).

Trigger: the disk returns a wrong byte of a table file once, the page cache keeps that page, and a compaction
reads it before any statement does.
Cause: only ClearReadDamage evicts the page, and only the scrubber of an open engine calls it. Each recovery
fails earlier, because its compaction reads the same cached page.
--control also evicts the cached page.
"""
import os
import signal
import subprocess
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, try_sql, wait_until
from storage_support import IS_CONTROL, open_group_on_volumes, read_server_log

INSERT_STATEMENT = "INSERT INTO notes VALUES ('later')"

settings = ["memory_budget_mb=128", "minimum_free_space_mb=8", "log_segment_size_mb=1",
            "engine_sync_interval_ms=100"]
with open_group_on_volumes(15600, 128, 1, settings) as group:
    execute_sql(group.connect(), "CREATE TABLE notes (note text)")
    execute_sql(group.connect(), "INSERT INTO notes SELECT md5(id::text) FROM generate_series(1, 20000) id")
    group.stop_node(0, signal.SIGINT)
    group.start_node(0)
    group.connect()
    path = max(group.get_node_directory(0).glob("engine/*.sst"), key=lambda path: path.stat().st_size)
    with path.open("rb", buffering=0) as table_file, (group.root / "image0").open("r+b") as image:
        file_offset = path.stat().st_size // 8192 * 4096
        content = os.pread(table_file.fileno(), 4096, file_offset)
        subprocess.run(["sync", "-f", path], check=True)
        image_offset = image.read().index(content)
        os.pwrite(image.fileno(), bytes([content[0] ^ 0xFF]), image_offset)
        os.posix_fadvise(table_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert os.pread(table_file.fileno(), 4096, file_offset) != content, "the read returned intact bytes"
        os.pwrite(image.fileno(), content[:1], image_offset)
        if IS_CONTROL:
            os.posix_fadvise(table_file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    connection = group.connect()
    for _ in range(40):  # Each iteration adds a file to level 0, which starts a compaction.
        try_sql(connection, INSERT_STATEMENT)
        time.sleep(0.15)

    def insert_note():
        return execute_sql(open_connection([group.base_port], group.password), INSERT_STATEMENT)

    row_count = wait_until(insert_note, 15)
    print("\n".join(read_server_log(group)[-12:]))
    check_equal("row count of an INSERT after the compaction", row_count, 1)
exit_with_result()
