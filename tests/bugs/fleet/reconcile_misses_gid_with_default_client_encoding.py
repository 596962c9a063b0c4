"""`fleet reconcile --after-restore` reports a payment as rolled back and exits with 0, but the payment stays prepared and locked.

Trigger: a gid with a non-ASCII character, and a database whose default `client_encoding` is not UTF8.
Promise: O39 (the command exits with 1 if any payment stays prepared).
Cause: ApplyDecisions (src/cli/fleet_reconciliation.cc) sends the UTF-8 gid without setting `client_encoding`. The server converts it to another gid,
whose ROLLBACK PREPARED succeeds. A default `role` makes the decision fail with 42501. The control sets neither default.
"""
from operator_support import IS_CONTROL, exit_with_verdict, open_operated_group, run_tallydb
from topology_support import write_topology

with open_operated_group() as group:
    group.found_group(1)
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    group.execute_sql("BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'überweisung-1'")
    if not IS_CONTROL:
        group.execute_sql("CREATE ROLE clerk; ALTER DATABASE tallydb SET role = clerk; ALTER DATABASE tallydb SET client_encoding = 'LATIN1'")
    topology_path = write_topology(group.root, {"wallets": (group, group.nodes[0])})
    result = run_tallydb("fleet", "reconcile", "--topology", topology_path, "--match", "gid", "--after-restore", check=False)
    open_gids = group.execute_sql("SELECT gid FROM pg_prepared_xacts")
    is_wrong = result.returncode != 0 or open_gids
    exit_with_verdict(f"reconcile exited with {result.returncode} and printed {result.output!r}; prepared: {open_gids}" if is_wrong else "")
