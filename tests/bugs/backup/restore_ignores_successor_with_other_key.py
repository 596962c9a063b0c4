"""The operator enables encryption as backup.md says: a new repository with a key becomes the archive.
`restore` of the former repository exits with 0, without the later commits and without a note, although that
repository is unencrypted and writable for the node all the time.

Cause: RecordSuccessor (src/backup/archive_marker.cc) opens the former archive with the successor's key. That
fails in every round, and nothing logs it.
--control changes the archive without a key.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, open_group, query_restored_copy
from restores_support import (COUNT_QUERY, configure_archive, create_tables, insert_payments, take_backup,
                              wait_for_archives)

with open_group(1, ["log_archive_interval_ms=100"]) as group:
    former, successor, key_path = group.root / "former", group.root / "successor", group.root / "key"
    node = group.nodes[0]
    key_path.write_text("ab" * 32 + "\n")
    key_path.chmod(0o600)
    configure_archive(group, node, former)
    create_tables(group)
    take_backup(node, former)
    if IS_CONTROL:
        configure_archive(group, node, successor)
    else:
        configure_archive(group, node, successor, "--key-file", key_path, repository_key_file=str(key_path))
    insert_payments(group, 100)
    wait_for_archives([node])
    if (rows := query_restored_copy(group, former, COUNT_QUERY)) is not None:
        check_equal("payments after a restore with exit code 0", rows, [(100,)])
exit_with_result()
