"""Checker, not a find: restores beside partitions, seeds, replacements and outages of a shared archive.

Usage: check_restores.py SEED DURATION_SECONDS [--encrypted]. Each restored copy is compared with the
indexes and times that the clients recorded for their acknowledged commits and prepares.
"""
import contextlib
import datetime
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections import Counter

import psycopg2
from recovery_support import (check_equal, execute_sql, exit_with_result, open_connection, open_group,
                              run_command, try_sql)
from support.server_node import ServerNode

counts, records, transfer_ids, stop_event = Counter(), [], itertools.count(1), threading.Event()
LARGE_ROW_COUNT = 6000


def start_server(node):
    """The group id of the process identifies its packets."""
    with open(node.log_path, "ab") as output:
        node.process = subprocess.Popen([node.executable, "server", "--data-dir", node.directory],
                                        stdout=output, stderr=output, group=5000 + node.index)


def record_statement(connection, kind, transfer_id, statement):
    start_time = time.time()
    execute_sql(connection, statement)
    end_time = time.time()
    index = execute_sql(connection, "SELECT tallydb_last_commit_index()")[0][0]
    records.append((kind, transfer_id, index, start_time, end_time))
    counts[kind] += 1


def run_transfer(connection, is_large):
    number = next(transfer_ids)
    source, target = sorted(random.sample(range(5000), 2))
    execute_sql(connection, f"""BEGIN; SET LOCAL lock_timeout = 200;
        UPDATE accounts SET balance = balance - 1 WHERE id = {source};
        UPDATE accounts SET balance = balance + 1 WHERE id = {target};
        INSERT INTO ledger (id, source, target, is_large) VALUES ({number}, {source}, {target}, {is_large})
        """)
    if is_large:
        execute_sql(connection, random.choice(["TRUNCATE bulk", "LOCK bulk; DELETE FROM bulk"]))
        execute_sql(connection, f"""INSERT INTO bulk SELECT n, {number}, repeat(md5(n::text), 50)
            FROM generate_series(1, {LARGE_ROW_COUNT}) n""")
    if random.random() < 0.4:
        record_statement(connection, "prepare", number, f"PREPARE TRANSACTION '{number}'")
        time.sleep(random.random() if is_large else 0.005)
        record_statement(connection, "commit", number, f"COMMIT PREPARED '{number}'")
    else:
        record_statement(connection, "commit", number, "COMMIT")
    counts["large"] += is_large


def run_client(is_large):
    while not stop_event.wait(0.1):
        with contextlib.suppress(psycopg2.Error):
            with contextlib.closing(open_connection(members, "read-write")) as connection:
                for (gid,) in execute_sql(connection, """SELECT gid FROM pg_prepared_xacts
                        WHERE prepared < now() - interval '4 seconds'"""):
                    execute_sql(connection, f"COMMIT PREPARED '{gid}'")
                while not stop_event.wait(0.5 if is_large else 0.01):
                    run_transfer(connection, is_large)


def run_tool(name, *arguments):
    result = run_command(*name.split(), "--repository", repository, *key_options, *arguments, check=False)
    counts[f"{name} exit_code={result.returncode}"] += 1
    if result.returncode:
        print(time.strftime("%T"), name, result.stderr.strip()[-220:].replace("\n", " "))
    return result


def check_restore(kind):
    node = ServerNode(group, 99)
    _, _, target_index, _, target_time = random.choice(records[-3000:])
    time_text = datetime.datetime.fromtimestamp(target_time, datetime.timezone.utc).isoformat()
    options = {"index": ["--to-index", target_index], "time": ["--to-time", time_text]}.get(kind, [])
    shutil.rmtree(node.directory, ignore_errors=True)
    result = run_tool("restore", "--archive", repository, "--data-dir", node.directory, "--json",
                      "--port", node.sql_port, "--set", "memory_budget_mb=256", "--set",
                      "sql_thread_count=1", *options)
    if result.returncode:
        if kind == "final":
            check_equal("exit code of the final restore", result.returncode, 0)
        return
    restored_index = json.loads(result.stdout)["index"]
    node.start_server()
    try:
        connection = group.connect([node])
        ledger = execute_sql(connection, "SELECT id, source, target, is_large, number FROM ledger")
        prepared = {int(gid) for (gid,) in execute_sql(connection, "SELECT gid FROM pg_prepared_xacts")}
        balances = Counter(dict(execute_sql(connection, "SELECT id, balance FROM accounts")))
        execute_sql(connection, "SET lock_timeout = 100")  # An open prepare can hold the lock of `bulk`.
        bulk = try_sql(connection, "SELECT transfer_id, count(*) FROM bulk GROUP BY 1")
        next_number = execute_sql(connection, "SELECT nextval('ledger_number_seq')")[0][0]
        for gid in prepared:
            execute_sql(connection, f"COMMIT PREPARED '{gid}'")
        totals = execute_sql(connection, f"""SELECT sum(balance), (SELECT count(*) FROM ledger),
            (SELECT mod(count(*), {LARGE_ROW_COUNT}) FROM bulk) FROM accounts""")
    finally:
        node.stop_server(signal.SIGTERM)
    committed, problems = {row[0] for row in ledger}, []
    for _, source, target, _, _ in ledger:
        balances.update({source: 1, target: -1})
    large_ids = sorted(row[0] for row in ledger if row[3])
    expected_bulk = [(number, LARGE_ROW_COUNT) for number in large_ids[-1:]]
    if (any(balances.values()) or (bulk != expected_bulk and not (prepared and bulk == "55P03"))
            or totals != [(0, len(ledger) + len(prepared), 0)]
            or any(row[4] >= next_number for row in ledger)):
        problems.append((bulk, large_ids[-1:], totals, next_number))
    for record in list(records):
        record_kind, number, index, start_time, end_time = record
        is_present = number in committed or (record_kind == "prepare" and number in prepared)
        if record_kind == "commit" and end_time - start_time < 2 and is_present != (index <= restored_index):
            problems.append(record)
        if kind == "time" and (start_time > target_time if is_present else end_time < target_time):
            problems.append(record)
        if kind == "final" and not is_present:
            problems.append(record)
    verification = run_command("verify", "--data-dir", node.directory, check=False)
    if verification.returncode:
        problems.append(verification.stderr)
    if problems:
        check_equal(f"problems at index {restored_index} with options={options}", problems, [])


def run_backups():
    while not stop_event.wait(1):
        if run_tool("backup", "--data-dir", random.choice(members).directory).returncode == 0:
            with repository_lock:
                run_tool("repository expire", "--keep", 6)


def run_restores():
    while not stop_event.wait(1):
        with repository_lock:
            check_restore(random.choice(["index", "time", "newest"]))


def get_archive_link(node):
    return group.root / f"archive{node.index}"


def inject_fault():
    node = group.find_primary() if random.random() < 0.5 else random.choice(members)
    others = [member for member in members if member is not node]
    kind = random.choice(["isolate", "outgoing", "incoming", "split", "kill", "stop", "pause", "replace"])
    unmounted_nodes = random.sample(members, random.choice([0, 0, 1, 3, 4]))
    print(time.strftime("%T"), kind, node.index, "unmounted:", [member.index for member in unmounted_nodes])
    counts[kind] += 1
    for member in unmounted_nodes:
        get_archive_link(member).unlink()
    outgoing, incoming = [(node, other) for other in others], [(other, node) for other in others]
    split = list(itertools.product([node, others[0]], others[1:]))
    links = {"isolate": outgoing + incoming, "outgoing": outgoing, "incoming": incoming,
             "split": split + [link[::-1] for link in split]}.get(kind, [])
    group.add_packet_rules([f"meta skgid {5000 + source.index} tcp dport {target.sql_port + 10} drop"
                            for source, target in links])
    if kind in ("kill", "stop"):
        node.stop_server(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
    elif kind == "pause":
        node.process.send_signal(signal.SIGSTOP)
    elif kind == "replace":
        group.promote_node(others[0])
        new_node = group.create_node()
        get_archive_link(new_node).symlink_to(repository)
        new_node.initialize_joining_node(others, "--non-voter", "--set",
                                         f"log_archive_directory={get_archive_link(new_node)}")
        new_node.start_server()
        members.append(new_node)
        run_command("member", "replace", "--data-dir", new_node.directory, "--member", node.peer_address)
        members.remove(node)
    time.sleep(random.uniform(1, 6))
    group.heal_network()
    if kind == "replace":
        node.stop_server()
        shutil.rmtree(node.directory)
    elif node.process is None:
        node.start_server()
    else:
        node.process.send_signal(signal.SIGCONT)
    for member in unmounted_nodes:
        get_archive_link(member).symlink_to(repository)
    group.wait_for_nodes(members)
    time.sleep(1)


ServerNode.start_server = start_server
random.seed(int(sys.argv[1]))
with open_group(4, ["log_segment_size_mb=1", "log_retention_seconds=1", "log_retention_size_mb=2",
                    "log_archive_interval_ms=100"]) as group:
    members, repository, repository_lock = list(group.nodes), group.root / "repository", threading.Lock()
    key_path = group.root / "key"
    key_path.write_text("ab" * 32)
    key_options = ["--key-file", key_path] if "--encrypted" in sys.argv else []
    run_tool("repository create", "--data-dir", members[0].directory)
    for member in members:
        member.stop_server(signal.SIGTERM)
        get_archive_link(member).symlink_to(repository)
        member.update_settings(log_archive_directory=str(get_archive_link(member)),
                               repository_key_file=str(key_path) if key_options else "")
        member.start_server()
        group.wait_for_nodes(members)
    group.commit_sql("""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
        INSERT INTO accounts SELECT n, 0 FROM generate_series(0, 4999) n;
        CREATE TABLE ledger (id int PRIMARY KEY, source int, target int, is_large bool, number serial UNIQUE);
        CREATE TABLE bulk (id int PRIMARY KEY, transfer_id int, payload text);
        CREATE INDEX ON bulk (transfer_id)""")
    run_tool("backup", "--data-dir", group.find_primary().directory)
    threads = [threading.Thread(target=run_client, args=(index == 0,), daemon=True) for index in range(4)]
    threads += [threading.Thread(target=target, daemon=True) for target in (run_backups, run_restores)]
    for thread in threads:
        thread.start()
    time.sleep(2)
    deadline = time.monotonic() + int(sys.argv[2])
    try:
        while time.monotonic() < deadline:
            inject_fault()
    finally:
        stop_event.set()
        for thread in threads:
            thread.join(60)
    time.sleep(2)
    check_restore("final")
    check_equal("repository verify", run_tool("repository verify", "--archive", repository).returncode, 0)
    for member in members:
        check_equal("gap", member.get_metrics()["log_archive_gap_entries"], 0)
    for member in members:
        member.stop_server(signal.SIGTERM)
        check_equal("verify", run_tool("verify", "--archive", repository, "--data-dir",
                                       member.directory).returncode, 0)
    print(dict(counts))
exit_with_result()
