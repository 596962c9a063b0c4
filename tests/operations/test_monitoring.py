"""Metrics and health endpoints."""

import re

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


def test_alert_rules_use_existing_metrics(start_group):
    group = start_group(node_count=1, log_archive_directory="archive")
    exported_names = {name.split("{")[0] for name in fetch_metrics(group.nodes[0])}
    rules = (REPOSITORY_DIRECTORY / "packaging/alert_rules.yml").read_text()
    assert set(re.findall(r"tallydb_\w+", rules)) <= exported_names
