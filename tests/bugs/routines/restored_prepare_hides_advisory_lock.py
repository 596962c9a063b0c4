"""After a restart, pg_locks omits the advisory lock of a large prepared transaction, although it is held.

Cause: StoreCompactLocks (src/transaction/two_phase/two_phase.cc) stores only hashes. --control inserts few rows.
"""
import os
import subprocess

from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

with TallyServer(24640) as server:
    execute_checked(Session(server.dsn), f"""
        BEGIN; CREATE TABLE postings (id int PRIMARY KEY); COMMIT; BEGIN; SELECT pg_advisory_xact_lock(1);
        INSERT INTO postings SELECT generate_series(1, {10 if IS_CONTROL else 20000}); PREPARE TRANSACTION 'load'""")
    for action in ("stop", "start"):
        subprocess.run([os.environ["TALLYDB"], "cluster", action, "--dir", server.cluster_directory],
                       check=True, stdout=subprocess.DEVNULL)
    rows = execute_checked(Session(server.dsn), """
        SELECT count(*), pg_try_advisory_lock(1) FROM pg_locks WHERE locktype = 'advisory'""")
report_failures([] if rows == [("1", "f")] else [f"expected lock_count=1 is_acquired=f, actual={rows}"])
