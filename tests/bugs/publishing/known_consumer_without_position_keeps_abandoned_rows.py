# flags: open
"""Known (docs/logical-replication.md, "Guarantees"): all nodes of a group return to copies of their volumes. A consumer that requests no position,
as pg_recvlogical and psycopg2 do by default, continues without an error. It keeps a payment of the abandoned history, whose id the group
issues again. The group's archive has that history, and `backup` detects the return there, but the slot stays valid.

Promise: S143 (the stream has each commit of the group once), with the limit of S146.
Cause: the slot's row returns with the volumes, and START_REPLICATION at 0/0 has no position to check.
A safe default: with an archive, invalidate every slot once the archiver finds another history (O7), and start no stream before that check.
Without an archive none can exist, because neither the nodes nor the request have any trace of the later state.
--control keeps the current directories.
"""
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from leads_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_tallydb, try_tallydb


def consume_payment_notes():
    """Returns the notes up to the current position, or None if the stream fails with 55000."""
    [(lsn,)] = database.execute_sql("SELECT pg_current_wal_lsn()::text")
    result = subprocess.run([database.bin_directory / "pg_recvlogical", "--dbname", database.connection_string, "--slot", "capture", "--start",
                             "--no-loop", "--endpos", lsn, "--file", "-", "-o", "proto_version=1", "-o", "publication_names=wallets"],
                            capture_output=True, timeout=30)
    if result.returncode != 0:
        assert re.search(rb"invalidated|lost|history", result.stderr), result.stderr
        return None
    return [note.decode() for note in re.findall(rb"<(\w+)>", result.stdout)]


with tempfile.TemporaryDirectory() as directory, open_group(4, log_archive_directory=f"{directory}/repository") as database:
    group, snapshots = database.server, Path(directory) / "snapshots"
    database.execute_sql("CREATE TABLE payments (id serial PRIMARY KEY, note text); CREATE PUBLICATION wallets FOR TABLE payments")
    database.execute_sql("SELECT pg_create_logical_replication_slot('capture', 'pgoutput')")
    run_tallydb("backup", "--dir", group.directory, "--repository", f"{directory}/repository")
    group.stop()
    shutil.copytree(group.directory, snapshots)
    group.start()
    database.execute_sql("INSERT INTO payments (note) VALUES ('<first>')")
    consumed_notes = consume_payment_notes()
    assert consumed_notes == ["first"], consumed_notes
    time.sleep(3)
    group.stop()
    if not IS_CONTROL:
        shutil.rmtree(group.directory)
        shutil.copytree(snapshots, group.directory)
    group.start()
    time.sleep(5)
    database.execute_sql("INSERT INTO payments (note) VALUES ('<second>')")
    later_notes = consume_payment_notes()
    try_tallydb("backup", "--dir", group.directory, "--repository", f"{directory}/repository")  # Shows that the return is detectable.
    if later_notes is not None:
        check_equal("the consumer's payments", sorted({*consumed_notes, *later_notes}),
                    [note.strip("<>") for (note,) in database.execute_sql("SELECT note FROM payments ORDER BY note")])
exit_with_result()
