"""`member replace` under slow commits."""

import tomllib

from faults.fault_group import LOG_FILES
from support.commands import run_tallydb


def test_replacement_returns_only_after_its_final_entry_has_committed(start_fault_group):
    group = start_fault_group(node_count=5, election_timeout_ms=5000, disk_timeout_ms=10000)
    old_node, new_node = group.get_replicas()[:2]
    run_tallydb("member", "add", "--dir", group.directory, "--node", new_node.index, "--non-voter")
    old_address = tomllib.loads((old_node.data_directory / "tallydb.toml").read_text())["peer_address"]
    group.kill_nodes([old_node])
    for node in group.nodes:
        node.disk.add_rule(operations=["sync"], pattern=LOG_FILES, action="delay", delay_ms=700)

    run_tallydb("member", "replace", "--data-dir", new_node.data_directory, "--member", old_address)

    report = next(report for report in group.get_status()["nodes"] if report["role"] == "primary")
    assert [member["role"] for member in report["members"]] == ["voter"] * 4
    assert not report["is_membership_changing"]
