"""Runs the SQL test scripts on PostgreSQL, which confirms their expected results, and on a server."""

import dataclasses
import pathlib

import psycopg
import pytest
from psycopg.pq import DiagnosticField, ExecStatus

SCRIPT_PATHS = sorted((pathlib.Path(__file__).parents[2] / "src/sql/testing/scripts").glob("*.sql"))


@dataclasses.dataclass
class Step:
    line_number: int
    connection: str
    text: str
    copy_data: str = ""
    expected_lines: list = dataclasses.field(default_factory=list)
    expected_tag: str = None


def read_script(path):
    steps, connection = [], ""
    for line_number, line in enumerate(path.read_text().split("\n"), 1):
        if steps and (not steps[-1].text.endswith(";") or steps[-1].text.count("$$") % 2):
            steps[-1].text += "\n" + line
        elif line.startswith("@"):
            connection = line[1:]
        elif line.startswith(">"):
            steps[-1].expected_lines.append(line[2:])
        elif line.startswith("<"):
            steps[-1].copy_data += line[2:] + "\n"
        elif line.startswith("="):
            steps[-1].expected_tag = line[2:]
        elif line and not line.startswith("--"):
            steps.append(Step(line_number, connection, line))
    return steps


def format_row(result, row_index):
    values = (result.get_value(row_index, column_index) for column_index in range(result.nfields))
    return "|".join("NULL" if value is None else value.decode() for value in values)


def run_step(connection, step):
    """Returns the output lines and the last command tag."""
    lines, tag = [], None
    connection.nonblocking = 0
    connection.send_query(step.text.encode())
    while (result := connection.get_result()) is not None:
        if result.status == ExecStatus.COPY_IN:
            connection.put_copy_data(step.copy_data.encode())
            connection.put_copy_end()
        elif result.status == ExecStatus.COPY_OUT:
            while (message := connection.get_copy_data(0))[0] > 0:
                lines.append(bytes(message[1]).decode()[:-1])
        elif result.status == ExecStatus.FATAL_ERROR:
            lines.append("ERROR " + result.error_field(DiagnosticField.SQLSTATE).decode())
        else:
            lines += [format_row(result, row_index) for row_index in range(result.ntuples)]
            tag = result.command_status.decode()
    return lines, tag


def list_mismatches(path, connection_options):
    connections, mismatches = {}, []
    for step in read_script(path):
        if step.connection not in connections:
            user = step.connection.partition(" ")[2]
            options = {**connection_options, **({"user": user, "password": user} if user else {})}
            connections[step.connection] = psycopg.connect(**options)
        lines, tag = run_step(connections[step.connection].pgconn, step)
        if lines != step.expected_lines or step.expected_tag not in (None, tag):
            mismatches.append(f"{path.name}:{step.line_number}: {step.text} returned {lines}, {tag}")
    for connection in connections.values():
        connection.close()
    return mismatches


@pytest.mark.parametrize("path", [path for path in SCRIPT_PATHS if not path.name.startswith("tallydb_")],
                         ids=lambda path: path.stem)
def test_postgresql_returns_the_expected_results(postgresql, path):
    with postgresql.connect() as connection:
        connection.execute(
            f"CREATE DATABASE script_{path.stem} TEMPLATE template0 LOCALE 'C' ENCODING 'UTF8'")
    options = {
        **postgresql.get_connection_options(), "dbname": f"script_{path.stem}",
        "options": "-c TimeZone=UTC"
    }
    mismatches = list_mismatches(path, options)
    assert not mismatches, "\n".join(mismatches)


@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=lambda path: path.stem)
def test_server_returns_the_expected_results(start_group, path):
    mismatches = list_mismatches(path, start_group(node_count=1).get_connection_options())
    assert not mismatches, "\n".join(mismatches)
