"""Damages each kind of file in each way. Answers are right or refused, and the group repairs itself."""

import contextlib
import itertools
import random
import shutil

import pytest

from faults.file_damage import (CONTENT_DAMAGES, FREQUENT_SCRUB_SETTINGS, NODE_FILES, STAGED_FILES,
                                damage_file, wait_for_scrubs)
from faults.storage_scenarios import inject_no_fault, start_storage_scenarios
from support.commands import run_tallydb
from support.http_endpoints import fetch_metrics
from support.repository import invert_middle_byte
from support.waiting import wait_until


def wait_for_repair(scenarios, node):
    """Waits until `node` serves, and its files pass `tallydb verify`."""

    def is_repaired():
        scenarios.check_all_nodes()
        wait_for_scrubs(node)
        scenarios.check_all_nodes()
        scenarios.group.kill_nodes([node])
        result = run_tallydb("verify", "--data-dir", node.data_directory, check=False)
        print(result.stderr)
        scenarios.group.start()
        return result.returncode == 0

    wait_until(is_repaired, f"{node} is repaired")
    scenarios.check_all_nodes()


def damage_running_node(scenarios, node, activity, inject_fault):
    if activity == "large_commit":
        scenarios.run_large_commit(inject_fault)
    elif activity == "decision":
        scenarios.run_prepare(inject_fault, injects_before_decision=True)
    elif scenarios.run_backup(node, inject_fault):
        assert scenarios.run_restore(inject_no_fault)


def run_node_trial(scenarios, pattern, damage, activity, generator):
    group = scenarios.group
    node = group.wait_for_primary()

    def inject_fault():
        return damage_file(node.data_directory, pattern, damage, generator)

    if activity != "restart":
        damage_running_node(scenarios, node, activity, inject_fault)
    else:
        scenarios.run_large_commit(inject_no_fault)
        group.kill_nodes([node])
        if (path := inject_fault()) and damage == "unreadable":
            node.disk.make_unreadable(path)
        elif path and damage == "bad_sector":
            offset = generator.randrange(path.stat().st_size)
            node.disk.make_unreadable(path, offset, offset + 1)
        group.start()
        scenarios.run_large_commit(inject_no_fault)
    wait_for_repair(scenarios, node)


@pytest.mark.long
@pytest.mark.parametrize("pattern", NODE_FILES)
def test_each_file_of_a_node(start_fault_group, pattern):
    generator = random.Random(pattern)
    trials = itertools.product(CONTENT_DAMAGES, ["large_commit", "decision", "backup", "restart"])
    with start_storage_scenarios(start_fault_group, **FREQUENT_SCRUB_SETTINGS) as scenarios:
        for damage, activity in [*trials, ("unreadable", "restart"), ("bad_sector", "restart")]:
            run_node_trial(scenarios, pattern, damage, activity, generator)
        scenarios.finish()


def flip_bit_in_largest_table_file(node, generator):
    """The scrub reads that file in several steps. Returns its path."""

    def flip_bit():
        path = max(node.data_directory.glob("engine/*.sst"), key=lambda path: path.stat().st_size)
        return damage_file(path.parent, path.name, "flip", generator)

    return wait_until(flip_bit, "a table file is damaged", ignored_errors=FileNotFoundError)


def damage_largest_table_file_and_wait_for_seed(scenarios, node, generator):
    """A compaction that has already read the file deletes the damage. Then its output is damaged, once."""
    path = flip_bit_in_largest_table_file(node, generator)

    def has_detected_damage():
        metrics = fetch_metrics(node)
        return any(metrics[f"tallydb_{name}"] for name in ("engine_damaged", "rebuilding", "seeds_total"))

    def is_seeded():
        nonlocal path
        if path and not path.exists() and not has_detected_damage():
            assert fetch_metrics(node)["tallydb_engine_compacted_bytes_total"]
            scenarios.check_all_nodes()
            flip_bit_in_largest_table_file(node, generator)
            path = None
        return fetch_metrics(node)["tallydb_seeds_total"]

    wait_until(is_seeded, "the node is seeded")


def test_sample_of_the_files_of_a_node(start_fault_group):
    generator = random.Random(0)
    with start_storage_scenarios(start_fault_group, **FREQUENT_SCRUB_SETTINGS) as scenarios:
        group = scenarios.group
        node = group.wait_for_primary()
        assert damage_file(node.data_directory, STAGED_FILES, "remove", generator)
        wait_until(lambda: fetch_metrics(node)["tallydb_damaged_files_total"], "the scrub finds the damage")
        damage_largest_table_file_and_wait_for_seed(scenarios, node, generator)
        wait_for_repair(scenarios, node)
        scenarios.finish()


def test_bad_sector_that_fails_every_compaction_is_repaired(start_fault_group):
    group = start_fault_group(node_count=3, engine_sync_interval_ms=1)
    node = group.get_replicas()[0]
    with group.connect() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, content bytea)")
        with connection.transaction():
            for number in range(100):
                connection.execute("INSERT INTO documents VALUES (%s, %s)", [number, random.randbytes(5000)])

        def damage_and_cause_flush():
            for path in node.data_directory.glob("engine/*.sst"):
                with contextlib.suppress(FileNotFoundError):
                    node.disk.make_unreadable(path, 200_000, 200_001)
            connection.execute("UPDATE documents SET content = content || 'x' WHERE id IN (0, 99)")
            return fetch_metrics(node)["tallydb_suspect_files_total"]

        wait_until(damage_and_cause_flush, "a compaction fails")
    # As with large files, the compaction then fails only after the engine has opened.
    node.disk.add_rule("delay", ["create"], "*engine/*.sst", delay_ms=200)
    wait_until(lambda: fetch_metrics(node)["tallydb_seeds_total"], "the node is seeded")
    assert fetch_metrics(node)["tallydb_reopens_total"] <= 1
    group.wait_for_replicas()
    run_tallydb("compare", "--dir", group.directory)


def test_backups_resume_without_a_scrub_after_read_errors_on_all_nodes(start_fault_group):
    group = start_fault_group(node_count=3, engine_sync_interval_ms=100, scrub_interval_seconds=1,
                              scrub_rate_mb_per_second=1)
    with group.connect() as connection:
        connection.execute("CREATE TABLE documents (content bytea)")
        for _ in range(30):
            connection.execute("INSERT INTO documents VALUES (%s)", [random.randbytes(1 << 20)])

    def count_damaged_nodes():
        return sum(fetch_metrics(node)["tallydb_engine_damaged"] for node in group.nodes)

    group.wait_for_replicas()
    for node in group.nodes:
        node.disk.add_rule("fail", ["read"], "*.sst")
    wait_until(lambda: count_damaged_nodes() == len(group.nodes), "every node reports damage")
    for node in group.nodes:
        node.disk.clear_rules()

    wait_until(lambda: count_damaged_nodes() == 0, "no node reports damage")
    assert not any("the scrub has found every file" in group.get_output_path(node).read_text()
                   for node in group.nodes)
    group.wait_for_replicas()
    run_tallydb("backup", "--data-dir", group.wait_for_primary().data_directory,
                "--repository", group.directory / "repository")


def test_no_seed_starts_from_a_donor_that_has_the_same_damaged_file(start_fault_group):
    """A receiver that lacks space would discard its engine for that seed."""
    group = start_fault_group(node_count=2, has_simulated_disks=False)
    with group.connect() as connection:
        connection.execute("CREATE TABLE documents (content bytea)")
        connection.execute("INSERT INTO documents VALUES (%s)", [random.randbytes(1 << 20)])
    node, donor = group.nodes
    group.wait_for_replicas()
    group.kill_nodes([node])
    shutil.rmtree(node.data_directory / "engine")
    group.start()
    group.wait_for_replicas()
    name = max(node.data_directory.glob("engine/*.sst"), key=lambda path: path.stat().st_size).name
    group.kill_nodes([node])
    for member in group.nodes:
        invert_middle_byte(member.data_directory / "engine" / name)
    with (node.data_directory / "tallydb.toml").open("a") as config:
        config.write("scrub_interval_seconds = 1\n")
    group.launch_node(node)

    wait_until(lambda: fetch_metrics(donor)["tallydb_engine_damaged"], "the donor has found its damage")
    assert group.get_output_path(node).read_text().count("copying a seed") == 1
    for member in group.nodes:
        invert_middle_byte(member.data_directory / "engine" / name)


def test_verify_and_compare_find_a_damaged_staged_file_and_a_seed_raises_no_alert(start_fault_group):
    generator = random.Random(0)
    with start_storage_scenarios(start_fault_group) as scenarios:
        group = scenarios.group
        node = group.wait_for_primary()
        assert damage_file(node.data_directory, STAGED_FILES, "flip", generator)
        assert "checksum mismatch" in run_tallydb("compare", "--dir", group.directory, check=False).stderr
        node = group.get_replicas()[0]
        wait_until(lambda: list(node.data_directory.glob("engine/staging/*.files")), "the files are staged")
        group.kill_nodes([node])
        assert damage_file(node.data_directory, STAGED_FILES, "remove", generator)
        assert "is missing" in run_tallydb("verify", "--data-dir", node.data_directory, check=False).stderr

        scenarios.run_seed(node, inject_no_fault, keeps_log=False)

        metrics = fetch_metrics(node)
        assert metrics["tallydb_seeds_total"] == 1
        assert metrics["tallydb_reopens_total"] == metrics["tallydb_damaged_files_total"] == 0
        scenarios.finish()


@pytest.mark.long
@pytest.mark.parametrize(
    "pattern", ["seed/*.sst", "seed/*.partial", "checkpoints/*/*.sst", "checkpoints/*/[A-Zs]*"])
def test_each_file_of_a_running_seed(start_fault_group, pattern):
    generator = random.Random(pattern)
    settings = {**FREQUENT_SCRUB_SETTINGS, "seed_rate_mb_per_second": 2}
    with start_storage_scenarios(start_fault_group, **settings) as scenarios:
        group = scenarios.group
        with group.connect() as connection:
            connection.execute("CREATE TABLE padding (content bytea)")
            for _ in range(3):
                connection.execute("INSERT INTO padding VALUES (%s)", [generator.randbytes(3 << 20)])
        for damage in CONTENT_DAMAGES:
            receiver = group.get_replicas()[0]
            group.erase_disk(receiver, keeps_configuration=True)
            group.launch_node(receiver)
            path = wait_until(
                lambda damage=damage: damage_file(group.directory, f"node*/{pattern}", damage, generator),
                f"a file matches {pattern}")
            group.wait_for_voters()
            (damaged_node,) = [node for node in group.nodes if node.data_directory in path.parents]
            wait_for_repair(scenarios, damaged_node)
        scenarios.finish()


@pytest.mark.long
@pytest.mark.parametrize("damage", CONTENT_DAMAGES)
def test_each_file_of_a_repository(start_fault_group, damage):
    generator = random.Random(damage)
    with start_storage_scenarios(start_fault_group) as scenarios:
        assert scenarios.run_backup(scenarios.group.wait_for_primary(), inject_no_fault)
        repository = scenarios.repository
        original = shutil.copytree(repository, scenarios.group.directory / "original")
        for name in sorted(str(path.relative_to(original)) for path in original.rglob("*") if path.is_file()):
            is_restored = scenarios.run_restore(
                lambda name=name: damage_file(repository, name, damage, generator))
            assert not (is_restored and name.endswith(".sst"))
            shutil.copy(original / name, repository / name)
        assert scenarios.run_restore(inject_no_fault)
