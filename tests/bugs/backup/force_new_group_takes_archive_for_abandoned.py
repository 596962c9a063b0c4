# flags: long
"""`force-new-group` on a former primary that has resumed from a pause discards the archived commits of its successor, without a warning.

The primary pauses while a client's INSERT is on its way. The other three voters elect a primary, and acknowledge and archive ten payments.
They are then lost. The former primary resumes, and logs the INSERT, which never commits. The runbook "Lost majority" exits with 0 on it, prints
nothing about the archive, and founds a group without the ten payments. Its record then makes `restore` refuse the old repository.

Promise (runbooks.md, "Lost majority", and backup.md, "Later commits"): step 2 appends the archive's entries, or refuses if a repository has later commits.
Cause: FoundRepository::FindLaterIndex (src/backup/repository_search.cc) orders two histories by the time of their last entries. The uncommitted
entry is the newest, so the archive counts as abandoned although its epoch is higher. A survivor's clock that is ahead has the same effect.
--control kills the paused primary instead of resuming it.
"""
import signal
import time

import psycopg2

from operator_support import IS_CONTROL, PASSWORD, execute_sql, exit_with_verdict, open_operated_group, require_result, run_tallydb, wait_until


def run_attempt(group):
    """Returns a failure message, or a false value."""
    repository = group.root / "repository"
    group.found_group(4)
    group.execute_sql("CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE events (id serial PRIMARY KEY); INSERT INTO events DEFAULT VALUES")
    survivor = group.get_primary()
    others = [node for node in group.nodes if node is not survivor]
    run_tallydb("backup", "--data-dir", survivor.directory, "--repository", repository)
    connection = psycopg2.connect(host=survivor.host, port=survivor.sql_port, user="tallydb", dbname="tallydb", password=PASSWORD,
                                  sslmode="disable", gssencmode="disable", async_=True)
    require_result(wait_until(lambda: connection.poll() == psycopg2.extensions.POLL_OK), "no connection")
    time.sleep(0.5)
    survivor.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    cursor = connection.cursor()
    cursor.execute("INSERT INTO events VALUES (1000)")
    successor_connection = group.connect(others)
    for payment_id in range(10):
        execute_sql(successor_connection, f"INSERT INTO payments VALUES ({payment_id})")
    successor = next(node for node in others if node.sql_port == successor_connection.info.port)
    require_result(wait_until(lambda: successor.get_metrics()["log_archive_lag_entries"] == 0), "the archive lags")
    time.sleep(0.5)
    for node in others:
        node.stop_server()
    if not IS_CONTROL:
        survivor.send_signal(signal.SIGCONT)
        time.sleep(2)
    survivor.stop_server(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)

    print(run_tallydb("force-new-group", "--data-dir", survivor.directory).output)
    result = run_tallydb("force-new-group", "--data-dir", survivor.directory, "--confirm", check=False)
    print(result.output)
    if result.returncode != 0:
        return None
    survivor.start_server()
    payment_count = group.execute_sql("SELECT count(*) FROM payments", [survivor])[0][0]
    print("restore:", group.restore_node(repository)[0].output)
    return payment_count != 10 and f"force-new-group exited with 0, and the group has {payment_count} of 10 archived payments"


# The resumed primary can read a message of its successor before the INSERT.
for _ in range(5):
    with open_operated_group("log_archive_directory={root}/repository", "log_archive_interval_ms=100") as operated_group:
        if failure_message := run_attempt(operated_group):
            break
exit_with_verdict(failure_message)
