"""After one wrong read from its disk, a node without peers fails with XX001 indefinitely, and clears each
damage report within a second (C32, C37).

Trigger: the disk returns a wrong byte of a table file once, and the page cache keeps that page.
Cause: RecheckEngineDamage verifies the file with direct reads, finds it intact and calls ClearReadDamage.
Statements read through the page cache, which nothing invalidates. --control also evicts the cached page.
"""
import os
import signal
import subprocess
import time

from audit_support import check_equal, execute_sql, exit_with_result, run_command, try_sql
from storage_support import IS_CONTROL, open_group_on_volumes, read_server_log

QUERY = "SELECT count(note) FROM notes"

settings = ["memory_budget_mb=128", "minimum_free_space_mb=8", "log_segment_size_mb=1"]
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

    results = []
    while len(results) < 5 and [(20000,)] not in results:
        results.append(try_sql(group.connect(), QUERY))
        time.sleep(2)
    print("\n".join(read_server_log(group)[-4:]))
    print(run_command("status", "--dir", group.directory, check=False).stdout)
    check_equal(f"last result of {results}", results[-1], [(20000,)])
exit_with_result()
