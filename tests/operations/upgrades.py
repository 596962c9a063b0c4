"""Runs the nodes of a test group with the executables of several releases."""

from support.commands import run_command, run_tallydb

LARGE_INSERT = "INSERT INTO documents SELECT repeat('x', 1000) FROM generate_series(1, 5000)"


def start_nodes(group, executable):
    """Starts each node that is down."""
    settings = [f"--set={key}={value}" for key, value in group.settings.items()]
    run_command(executable, "cluster", "start", "--dir", group.directory, "--base-port", group.base_port,
                "--nodes", len(group.nodes), *settings)
    group.wait_for_replicas()


def restart_nodes(group, nodes, executable):
    for node in nodes:
        node.stop()
        start_nodes(group, executable)


def finalize_upgrade(group, *arguments, **options):
    return run_tallydb("upgrade", "finalize", "--dir", group.directory, "--json", *arguments, **options)
