"""One bit of a repository's `id` file is damaged. The archiver stops and `backup` fails, but
`repository verify`, which must fail at any damage, prints OK.

Cause: VerifyRepository (src/backup/repository_maintenance.cc) does not read that file, and
Worker::OpenRepository (src/backup/log_archiver.cc) needs it in every round and does not repair it.
--control damages nothing.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_command, wait_until
from restores_support import (configure_archive, create_tables, get_archive_metrics, insert_payments,
                              take_backup)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    node, repository = group.nodes[0], group.root / "repository"
    configure_archive(group, node, repository)
    create_tables(group)
    take_backup(node, repository)
    if not IS_CONTROL:
        content = bytearray((repository / "id").read_bytes())
        content[10] ^= 1
        (repository / "id").write_bytes(content)
    insert_payments(group, 10)
    is_archived = bool(wait_until(lambda: get_archive_metrics(node)[0] == 0, 5))
    if run_command("repository", "verify", "--repository", repository, check=False).returncode == 0:
        check_equal("the node archives into a repository that passes `verify`", is_archived, True)
exit_with_result()
