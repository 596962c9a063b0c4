"""Metrics and health endpoints."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.commands import run_tallydb
from support.http_endpoints import fetch_metrics, fetch_page
from support.paths import REPOSITORY_DIRECTORY
from support.waiting import wait_until


def test_health_endpoints_follow_the_role(group):
    group.wait_for_replicas()
    primary, replicas = group.wait_for_primary(), group.get_replicas()
    paths = ("/health", "/primary", "/replica", "/other")
    assert [fetch_page(primary, path)[0] for path in paths] == [200, 200, 503, 404]
    assert [fetch_page(replicas[0], path)[0] for path in paths] == [200, 503, 200, 404]

    replicas[1].kill()
    replicas[2].kill()

    wait_until(lambda: fetch_page(primary, "/primary")[0] == 503, "the primary without a majority fails")
    for node in (primary, replicas[0]):
        wait_until(lambda: fetch_page(node, "/health")[0] == 503, f"{node} fails without a primary")
        metrics = fetch_metrics(node)
        assert metrics["tallydb_apply_lag_known"] == 0 and metrics["tallydb_apply_lag_seconds"] > 0
    result = run_tallydb("status", "--dir", group.directory, check=False)
    assert result.returncode == 1 and "no primary" in result.stderr and result.stdout.count("unknown") == 2


def test_replica_with_hung_disk_reports_its_lag(group_with_faulty_disk):
    group, disk = group_with_faulty_disk
    group.promote_node(group.nodes[1])
    replica = group.nodes[0]
    group.wait_for_replicas()
    disk.add_rule("hang", ["write", "sync"], "*log/*")
    with group.connect() as connection:
        connection.execute("CREATE TABLE items (id int)")

    wait_until(lambda: fetch_metrics(replica)["tallydb_apply_lag_seconds"] > 5, "the lag exceeds 5 s")

    assert [fetch_page(replica, path)[0] for path in ("/health", "/replica")] == [503, 503]
    disk.clear_rules()
    wait_until(lambda: fetch_page(replica, "/replica")[0] == 200, "the replica has caught up")


def test_removed_node_refuses_reads(group):
    def get_status_text():
        return run_tallydb("status", "--dir", group.directory, check=False).stdout

    wait_until(lambda: "tolerates one old disk" in get_status_text(), "four voters have caught up")
    node = group.get_replicas()[0]
    removal = ("member", "remove", "--data-dir", node.data_directory)
    assert "--member: the value is empty" in run_tallydb(*removal, "--member", "", check=False).stderr
    with group.connect() as connection:
        connection.execute("CREATE TABLE items (id int)")
    group.wait_for_replicas()
    with node.connect() as connection:
        run_tallydb(*removal)
        wait_until(lambda: fetch_page(node, "/health") == (503, "unavailable\n"), "the node is unavailable")
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT * FROM items")
    assert "It needs one more voter. With 3," in get_status_text()


@pytest.mark.parametrize("is_extended_query", [False, True])
def test_read_that_waited_for_a_commit_needs_no_confirmation_of_its_own(group, is_extended_query):
    primary = group.wait_for_primary()
    with group.connect() as holder, group.connect() as waiter, ThreadPoolExecutor() as executor:
        holder.execute("CREATE TABLE items (id int PRIMARY KEY, value int); INSERT INTO items VALUES (1, 1)")
        holder.execute("BEGIN; UPDATE items SET value = 2")
        waiter.execute("BEGIN")
        query = "SELECT value FROM items WHERE id = 1 FOR UPDATE"
        if is_extended_query:
            result = executor.submit(waiter.pgconn.exec_params, query.encode(), [])
        else:
            result = executor.submit(waiter.pgconn.exec_, query.encode())
        wait_until(lambda: holder.execute("SELECT 1 FROM tallydb_lock_waits").fetchall(), "the read waits")
        expected_count = fetch_metrics(primary)["tallydb_read_confirmation_waits_total"]

        holder.execute("COMMIT")

        assert result.result().get_value(0, 0) == b"2"
        assert fetch_metrics(primary)["tallydb_read_confirmation_waits_total"] == expected_count > 0


def test_metrics_count_commits_and_prepares(single_node_group):
    node = single_node_group.nodes[0]
    with single_node_group.connect() as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY)")
        old_metrics = fetch_metrics(node)
        connection.execute("INSERT INTO items VALUES (1)")
        connection.execute("BEGIN; INSERT INTO items VALUES (2); PREPARE TRANSACTION 'open'")
        expected_count = old_metrics["tallydb_commit_records_total"] + 2
        wait_until(lambda: fetch_metrics(node)["tallydb_commit_records_total"] == expected_count, "2 records")
        metrics = fetch_metrics(node)
    assert metrics["tallydb_open_prepares"] == 1 and metrics["tallydb_oldest_prepare_age_seconds"] > 0
    assert metrics['tallydb_role{role="primary"}'] == 1


def test_alert_rules_and_dashboard_use_existing_metrics(start_group):
    group = start_group(node_count=1, log_archive_directory="archive", tls_mode="optional")
    exported_names = {name.split("{")[0] for name in fetch_metrics(group.nodes[0])}
    rules = (REPOSITORY_DIRECTORY / "packaging/alert_rules.yml").read_text()
    dashboard = json.loads((REPOSITORY_DIRECTORY / "packaging/grafana_dashboard.json").read_text())
    assert set(re.findall(r"tallydb_\w+", rules + str(dashboard))) <= exported_names
