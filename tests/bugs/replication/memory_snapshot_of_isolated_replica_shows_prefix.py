# flags: long guest
"""An isolated replica whose virtual machine returns to a snapshot with its memory shows a prefix of the commit order.

Its tallydb_applied_index() names that prefix, tallydb_wait_for_index() passes no commit that it has forgotten, and it catches up
once its peers return. It can answer from the snapshot's state: see journal/bugs/bug-memory-snapshot.md.
--control does not return to the snapshot.
"""
from recovery_support import IS_CONTROL, check_equal, exit_with_result, require_result, wait_until
from virtual_machine_support import open_group_with_guest

STATE_QUERY = "SELECT tallydb_applied_index(), balance, (SELECT count(*) FROM debits) FROM accounts"
DEBIT_COUNT = 5


def commit_debit():
    """Returns the log index of the commit."""
    group.commit_sql("UPDATE accounts SET balance = balance - 1; INSERT INTO debits VALUES (1)", others)
    return group.commit_sql("SELECT tallydb_applied_index()", others)[0][0]


def wait_for_last_debit():
    return wait_until(lambda: guest_node.query_rows(STATE_QUERY)[0][2] == len(commit_indexes), 60)


with open_group_with_guest() as (group, run_monitor_command):
    *others, guest_node = group.nodes
    group.promote_node(others[0])
    group.commit_sql("CREATE TABLE accounts (balance int); CREATE TABLE debits (amount int); INSERT INTO accounts VALUES (100)")
    commit_indexes = [commit_debit() for _ in range(DEBIT_COUNT)]
    require_result(wait_for_last_debit(), "the replica lacks the debits before the snapshot")
    run_monitor_command("savevm snapshot")
    commit_indexes += [commit_debit() for _ in range(DEBIT_COUNT)]
    require_result(wait_for_last_debit(), "the replica lacks the debits after the snapshot")
    for node in others:
        node.stop_server()
    if not IS_CONTROL:
        run_monitor_command("loadvm snapshot")
    [(applied_index, *state)] = require_result(wait_until(lambda: guest_node.query_rows(STATE_QUERY), 10), "no answer")
    debit_count = sum(index <= applied_index for index in commit_indexes)
    check_equal(f"balance and debit count at applied_index={applied_index}", state, [100 - debit_count, debit_count])
    check_equal("the state includes the snapshot's", debit_count >= DEBIT_COUNT, True)
    rows = wait_until(lambda: guest_node.query_rows(f"SET statement_timeout = 1000; SELECT tallydb_wait_for_index({commit_indexes[-1]})"), 3)
    check_equal("tallydb_wait_for_index passes the last debit", bool(rows), debit_count == len(commit_indexes))
    for node in others:
        node.start_server()
    check_equal("the replica catches up", wait_for_last_debit(), True)
exit_with_result()
