"""On ext4, the log cannot be opened if the sector directly behind its last entry is unreadable, although
docs/repair.md says that such a sector is ignored.

Trigger: a bad 512-byte sector, which holds no entry, in the same 4 KiB page as the last batch.
Cause: SegmentReader reads through the page cache, which fails the whole page. power_loss_file_system alone
does not show that, because it uses direct_io. A write to the image would clear the fault, so the script
mounts it read-only and runs `log dump`. --control damages a sector of the next page instead.
"""
import signal
import subprocess

from audit_support import check_equal, execute_sql, exit_with_result, open_connection, open_group, run_command
from storage_support import IS_CONTROL, PowerLossDisk

SECTOR_SIZE_BYTES, PAGE_SIZE_BYTES = 512, 4096


def read_last_page(path):
    """Returns the used sectors of the last used page of the segment at path."""
    content = path.read_bytes().rstrip(b"\0")
    content += bytes(-len(content) % SECTOR_SIZE_BYTES)
    return content[len(content) // PAGE_SIZE_BYTES * PAGE_SIZE_BYTES:]


def count_rows():
    return execute_sql(open_connection([group.base_port], group.password), "SELECT count(*) FROM events")


with open_group(15600, 1, ["memory_budget_mb=128", "minimum_free_space_mb=8"]) as group:
    group.stop_node(0, signal.SIGINT)
    directory, image_path = group.get_node_directory(0), group.root / "disk/image"
    disk = PowerLossDisk(image_path.parent)
    try:
        directory.rename(group.root / "initial")
        directory.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_path, "64M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
        subprocess.run(["cp", "-a", f"{group.root}/initial/.", directory], check=True)
        group.confirm_node(0)
        server = group.start_node(0)
        connection = group.connect()
        execute_sql(connection, "CREATE TABLE events (payload text)")
        segment_path = max(directory.glob("log/*.log"))
        while not 0 < len(read_last_page(segment_path)) <= PAGE_SIZE_BYTES // 2 or count_rows() < [(20,)]:
            execute_sql(connection, "INSERT INTO events VALUES (md5(random()::text))")
        group.stop_node(0)
        server.wait(60)  # stop_node can return before the kernel has closed the files, which fails umount.
        last_page = read_last_page(segment_path)
        assert 0 < len(last_page) < PAGE_SIZE_BYTES, f"no unused sector in the last page: size={len(last_page)}"
        subprocess.run(["umount", directory], check=True)
        offset = image_path.read_bytes().index(last_page)
        offset += PAGE_SIZE_BYTES if IS_CONTROL else len(last_page)
        disk.run_command("make_unreadable", inode_number=image_path.stat().st_ino, begin=offset,
                         end=offset + SECTOR_SIZE_BYTES)
        subprocess.run(["mount", "-o", "loop,ro", image_path, directory], check=True)

        result = run_command("log", "dump", "--data-dir", directory, check=False)
        check_equal("result of log dump", (result.returncode, result.stderr), (0, ""))
    finally:
        group.stop_group()
        subprocess.run(["umount", directory])
        disk.close()
exit_with_result()
