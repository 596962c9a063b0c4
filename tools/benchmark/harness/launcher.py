"""Starts servers in --directory, and stops them and deletes their data at the end."""

import argparse
import contextlib
import shutil
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.servers import GROUP_SIZE, Server, ServerSpecification, TallydbServer


@contextlib.contextmanager
def create_data_directory(directory: Path) -> Iterator[contextlib.ExitStack]:
    """Yields a stack whose callbacks run before `directory` is deleted."""
    directory.mkdir()
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(shutil.rmtree, directory)
        yield cleanup


@contextlib.contextmanager
def launch_servers(
    arguments: argparse.Namespace, specifications: list[ServerSpecification], node_count: int = GROUP_SIZE
) -> Iterator[list[tuple[ServerSpecification, Server]]]:
    """Runs the compared servers at the same time."""
    with create_data_directory(arguments.directory) as cleanup:
        servers = []
        for index, specification in enumerate(specifications):
            common_settings = dict(arguments.set) if specification.server_type is TallydbServer else {}
            server = specification.server_type(
                specification.program_path,
                arguments.directory / f"server{index}",
                {**common_settings, **specification.settings},
                node_count,
            )
            cleanup.callback(server.close)
            servers.append(server)
        with ThreadPoolExecutor() as executor:
            for future in [executor.submit(server.start) for server in servers]:
                future.result()
        yield list(zip(specifications, servers))


@contextlib.contextmanager
def launch_tallydb(
    arguments: argparse.Namespace,
    settings: dict[str, object] | None = None,
    node_count: int = GROUP_SIZE,
    has_simulated_disks: bool = False,
) -> Iterator[TallydbServer]:
    """Runs one replica group of --tallydb. --set overrides `settings`."""
    with create_data_directory(arguments.directory) as cleanup:
        server = TallydbServer(
            arguments.tallydb,
            arguments.directory / "group",
            {**(settings or {}), **dict(arguments.set)},
            node_count,
            has_simulated_disks,
        )
        cleanup.callback(server.close)
        server.start()
        yield server
