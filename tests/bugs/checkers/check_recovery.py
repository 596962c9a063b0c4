"""A load with its own checker, under power cuts. Usage: check_recovery.py mixed|seed SEED SECONDS

mixed: each start selects release 0.3.0 or the current one; the run ends with a return to 0.3.0.
seed: a voter acknowledges commits during its seed while the fourth is down. Its power is cut at a random file operation of the seed,
together with that of the other two. Its log is then compared with the acknowledged commits. Temporary tables and concurrent index builds run too.
"""
import collections
import contextlib
import itertools
import random
import re
import signal
import sys
import threading
import time
from pathlib import Path

import psycopg2

from recovery_support import (EXECUTABLE, RELEASE_3_EXECUTABLE, check_equal, execute_sql, exit_with_result,
                              failures, open_connection, open_group, run_command, try_sql, wait_until)

mode, seed, duration_seconds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
generator, counts, payment_ids = random.Random(seed), collections.Counter(), itertools.count(1)
acknowledged, prepared, is_stopped = {}, set(), threading.Event()
SETTINGS = ["log_segment_size_mb=1", "log_retention_size_mb=2", "engine_sync_interval_ms=300", "seed_rate_mb_per_second=4"]
TOTALS = """SELECT (SELECT sum(balance) FROM accounts), (SELECT sum(version) FROM accounts) - 2 * (SELECT count(*) FROM payments),
    (SELECT count(*) FROM payments WHERE account = 7) - (SELECT count(*) FROM payments WHERE account + 0 = 7), (SELECT count(DISTINCT round) - 1 FROM padding)"""


def run_client(step, connect):
    connection = None
    while not is_stopped.is_set():
        try:
            connection = connection or connect()
            step(connection)
        except psycopg2.Error as error:
            if (error.pgcode or "").startswith(("XX", "23")):
                check_equal(f"error of {step.__name__}", str(error), None)
            if connection:
                connection.close()
            connection = None
            time.sleep(0.1)


def commit_payment(connection):
    payment_id, (first, second) = next(payment_ids), sorted(random.sample(range(500), 2))
    body = (f"BEGIN; SET LOCAL lock_timeout = 300; UPDATE accounts SET balance = balance - 1, version = version + 1 WHERE id = {first};"
            f"UPDATE accounts SET balance = balance + 1, version = version + 1 WHERE id = {second};"
            f"INSERT INTO payments VALUES ({payment_id}, {first % 10}, 'payment-{payment_id}-');")
    start_time = time.monotonic()
    if payment_id % 4:
        execute_sql(connection, body + "COMMIT")
    else:
        execute_sql(connection, body + f"PREPARE TRANSACTION 'p{payment_id}'")
        prepared.add(payment_id)
        execute_sql(connection, f"COMMIT PREPARED 'p{payment_id}'")
    acknowledged[payment_id] = start_time
    time.sleep(0.01)


def commit_old_prepares(connection, age_seconds=1):
    for (gid,) in execute_sql(connection, f"SELECT gid FROM pg_prepared_xacts WHERE prepared <= now() - interval '{age_seconds} s'"):
        execute_sql(connection, f"COMMIT PREPARED '{gid}'")
    time.sleep(0.3)


def check_snapshot(connection):
    if (totals := execute_sql(connection, TOTALS)) != [(0, 0, 0, 0)]:
        check_equal(f"totals on port {connection.info.port}", totals, [(0, 0, 0, 0)])
    counts["snapshots"] += 1
    time.sleep(0.3)


def rebuild_index(connection):
    for (name,) in execute_sql(connection, "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid"):
        execute_sql(connection, f"REINDEX INDEX CONCURRENTLY {name}" if name == "by_account" else f"DROP INDEX CONCURRENTLY {name}")
    execute_sql(connection, "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_account ON payments (account, note)")
    execute_sql(connection, random.choice(["REINDEX", "REINDEX", "DROP"]) + " INDEX CONCURRENTLY by_account")
    counts["index builds"] += 1
    time.sleep(1)


def use_temporary_table(connection):
    value = random.getrandbits(30)
    execute_sql(connection, f"CREATE TEMPORARY TABLE IF NOT EXISTS padding (round int); INSERT INTO padding VALUES ({value})")
    time.sleep(0.5)
    if (rows := execute_sql(connection, "DELETE FROM padding RETURNING round")) != [(value,)]:
        check_equal("temporary rows", rows, [(value,)])
    execute_sql(connection, "DROP TABLE padding")
    counts["temporary tables"] += 1


def write_padding():
    """Commits one large transaction, and enough small ones to purge the log."""
    with contextlib.closing(group.connect()) as connection:
        try_sql(connection, "UPDATE padding SET round = round + 1, body = (SELECT string_agg(md5(random()::text || id || part), '') FROM generate_series(1, 30) part)")
        for _ in range(10):
            try_sql(connection, "UPDATE padding SET body = repeat(md5(random()::text), 15000) WHERE id = 1")
    time.sleep(1.5)


def start_nodes(selected_nodes):
    for node in selected_nodes:
        if mode == "mixed":
            node.executable = generator.choice([EXECUTABLE, RELEASE_3_EXECUTABLE])
        node.start_server()


def cut_nodes(selected_nodes):
    for node in selected_nodes:
        node.process.kill()
    for node in selected_nodes:
        node.cut_power(generator.choice([None, generator.randrange(1, 1 << 30)]))
        counts["power cuts"] += 1


def add_fault(node, **rule):
    action = generator.choice([dict(action="hang"), dict(action="hang_after"), dict(action="fail", fault_count=1)])
    node.disk.send_command("add_rule", **action, **rule)


def wait_for_fault(node, timeout_seconds):
    return wait_until(lambda: node.disk.send_command("get_statistics")["injected_fault_count"], timeout_seconds)


def cut_during_seed():
    primary = group.find_primary()
    seeded, lagging, other = generator.sample([node for node in nodes if node is not primary], 3)
    cut_nodes([seeded])
    if mode == "seed" and generator.random() < 0.25:
        max((seeded.directory / "engine").glob("*.sst"), key=lambda path: path.stat().st_size).unlink()
        (seeded.directory / "engine/CURRENT").unlink()
        counts["damaged engines"] += 1
    else:
        write_padding()
    if generator.random() < 0.3:
        seeded.disk.send_command("add_rule", action="fail", fault_count=1, pattern="*node", operations=["sync_directory"], skip_count=generator.randrange(3, 10))
    offset = seeded.log_path.stat().st_size
    start_nodes([seeded])
    if not wait_until(lambda: b"seed" in seeded.log_path.read_bytes()[offset:] and (seeded.directory / "seed").exists(), 4):
        return counts.update(["rounds without a seed"])
    if mode == "seed":
        wait_until(lambda: b"copying a seed" in seeded.log_path.read_bytes()[offset:], 3)
        cut_nodes([lagging])
    window_start = time.monotonic()
    seeded.disk.send_command("clear_rules", fails_held_requests=False)
    add_fault(seeded, **generator.choice([
        dict(pattern="*node", operations=["sync_directory"], skip_count=generator.randrange(14)),
        dict(pattern="*node/durable_point*", operations=["write", "sync", "rename"], skip_count=generator.randrange(7)),
        dict(pattern="*node/seed_*", operations=["remove", "rename"]),
        dict(pattern="*node/engine*", operations=["create", "rename", "sync", "remove"], skip_count=generator.randrange(12))]))
    has_fault = wait_for_fault(seeded, 6)
    has_installed = b"installed a seed" in seeded.log_path.read_bytes()[offset:]
    counts[f"seed cuts (fault={bool(has_fault)}, installed={has_installed})"] += 1
    if mode == "mixed":
        cut_nodes([seeded])
        return start_nodes([seeded])
    cut_nodes([seeded, primary, other])
    window_ids = sorted(payment_id for payment_id, start_time in list(acknowledged.items()) if start_time > window_start)
    result = run_command("log", "dump", "--data-dir", seeded.directory, check=False)
    counts["commits during seeds"] += len(window_ids)
    if missing_ids := [payment_id for payment_id in window_ids if f"payment-{payment_id}-" not in result.stdout and f"payment-{payment_id}-".encode().hex() not in result.stdout]:
        print(result.stderr[-300:], result.stdout[:200], result.stdout[-300:], seeded.log_path.read_bytes()[offset:].decode()[-900:])
        check_equal(f"commits missing from the log of node{seeded.index}, of {len(window_ids)}", len(missing_ids), 0)
    start_nodes([seeded, lagging, other])
    counts[f"three voters elect={bool(group.try_connect(15))}"] += 1
    start_nodes([primary])


def cut_random_nodes():
    selected_nodes = generator.sample(nodes, generator.choice([1, 2, 4, 4]))
    if generator.random() < 0.5:
        threading.Thread(target=write_padding, daemon=True).start()
        add_fault(selected_nodes[0], operations=["create", "rename", "remove", "sync_directory"], skip_count=generator.randrange(40))
        wait_for_fault(selected_nodes[0], 2)
    cut_nodes(selected_nodes)
    if generator.random() < 0.4:
        add_fault(selected_nodes[0], operations=["create", "rename", "remove", "sync", "sync_directory"], skip_count=generator.randrange(40))
        start_nodes(selected_nodes[:1])
        wait_for_fault(selected_nodes[0], 1)
        cut_nodes(selected_nodes[:1])
    start_nodes(selected_nodes)


with open_group(0, SETTINGS) as group:
    nodes = [group.create_node() for _ in range(4)]
    for node in nodes:
        node.mount_faulty_disk()
        node.executable = RELEASE_3_EXECUTABLE if mode == "mixed" else EXECUTABLE
    group.found_group(nodes)
    group.commit_sql("""CREATE TABLE accounts (id int PRIMARY KEY, balance int, version int); CREATE TABLE payments (id int PRIMARY KEY, account int, note text);
        CREATE TABLE padding (id int PRIMARY KEY, round int, body text); INSERT INTO accounts SELECT id, 0, 0 FROM generate_series(0, 499) id;
        INSERT INTO padding SELECT id, 0 FROM generate_series(1, 3500) id""")
    steps = [commit_payment] * 3 + [commit_old_prepares, rebuild_index] + [use_temporary_table] * (mode == "seed")
    threads = [threading.Thread(target=run_client, args=(step, lambda: open_connection(nodes, "read-write")), daemon=True) for step in steps]
    threads += [threading.Thread(target=run_client, args=(check_snapshot, lambda node=node: open_connection([node])), daemon=True) for node in nodes]
    for thread in threads:
        thread.start()
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline and not failures:
        time.sleep(1)
        cut_during_seed() if mode == "seed" or generator.random() < 0.25 else cut_random_nodes()
        for node in nodes:
            if not wait_until(lambda: not node.is_running() or node.query_rows("SELECT 1"), 45) or not node.is_running():
                print(*[line for line in node.log_path.read_text().splitlines() if "AUDIT" not in line][-12:], sep="\n")
                check_equal(f"node{node.index} ({Path(node.executable).name}) serves", False, True)
                break
    is_stopped.set()
    messages = [re.sub(r"\d+|/\S*/", "", line)[5:150] for node in nodes for line in node.log_path.read_text().splitlines() if re.search("damage|orrupt", line)]
    print("damage reports:", collections.Counter(messages).most_common(6))
    for thread in threads:
        thread.join(20)
    print(dict(counts), "acknowledged:", len(acknowledged), flush=True)
    cut_nodes([node for node in nodes if node.process])
    for node in nodes:
        node.executable = RELEASE_3_EXECUTABLE if mode == "mixed" else EXECUTABLE
        node.start_server()
    commit_old_prepares(group.connect(), 0)
    group.wait_for_nodes(nodes)
    time.sleep(1)
    for node in nodes:
        stored_ids = {row[0] for row in node.query_rows("SELECT id FROM payments")}
        check_equal(f"lost payments and totals of node{node.index}", ((acknowledged.keys() | prepared) - stored_ids, node.query_rows(TOTALS)), (set(), [(0, 0, 0, 0)]))
    result = run_command("compare", "--data-dir", nodes[0].directory, check=False, executable=nodes[0].executable)
    check_equal("compare", result.returncode and result.stdout + result.stderr, 0)
    for node in nodes:
        node.stop_server(signal.SIGINT)
        result = run_command("verify", "--data-dir", node.directory, check=False)
        check_equal(f"verify of node{node.index}", result.returncode and result.stdout + result.stderr, 0)
exit_with_result()
