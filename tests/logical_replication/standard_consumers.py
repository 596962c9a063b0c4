"""Runs pgJDBC and pg_recvlogical, which write the messages of the publication `capture` to a file."""

import contextlib
import os
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from psycopg.conninfo import make_conninfo

from logical_replication.pgoutput_consumer import MessageReader
from support.paths import POSTGRESQL_BIN_DIRECTORY

SUPERVISOR_INTERVAL_SECONDS = 0.1


@contextlib.contextmanager
def run_process(*arguments, **options):
    with subprocess.Popen(arguments, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def run_pgjdbc(group, slot_name, output_path):
    options = group.get_connection_options()
    addresses = ",".join(f"127.0.0.1:{node.sql_port}" for node in group.nodes)
    url = (f"jdbc:postgresql://{addresses}/{options['dbname']}?replication=database&preferQueryMode=simple"
           "&assumeMinServerVersion=9.4&targetServerType=primary&hostRecheckSeconds=0")
    with output_path.open("wb") as output, run_process(
            "java", "-cp", os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar"),
            Path(__file__).with_name("StreamPrinter.java"), url, options["user"], options["password"],
            slot_name, stdout=output):
        yield


def run_pg_recvlogical(group, slot_name, output_path, **options):
    return run_process(
        POSTGRESQL_BIN_DIRECTORY / "pg_recvlogical", "-d", make_conninfo(**group.get_connection_options()),
        "--start", f"--slot={slot_name}", "-oproto_version=1", "-opublication_names=capture",
        "--fsync-interval=1", "--status-interval=1", "-f", output_path, **options)


@contextlib.contextmanager
def supervise_pg_recvlogical(group, slot_name, output_path):
    """Restarts pg_recvlogical only if its first query fails, as when a node steps down after its login."""
    stop_event = threading.Event()

    def run_until_stopped():
        while not stop_event.wait(SUPERVISOR_INTERVAL_SECONDS):
            with (tempfile.TemporaryFile("w+", errors="replace") as error_file,
                  run_pg_recvlogical(group, slot_name, output_path, stderr=error_file) as process):
                while process.poll() is None:
                    if stop_event.wait(SUPERVISOR_INTERVAL_SECONDS):
                        return
                error_file.seek(0)
                error_text = error_file.read()
                print(f"pg_recvlogical: returncode={process.returncode}, stderr={error_text}", flush=True)
                assert process.returncode == 1 and "could not clear search_path" in error_text

    with ThreadPoolExecutor(1) as executor:
        supervisor = executor.submit(run_until_stopped)
        try:
            yield
        finally:
            stop_event.set()
            supervisor.result()


def split_messages(output):
    """Yields the messages of a file of pg_recvlogical, which ends each with a newline."""
    reader = MessageReader(output)
    while kind := reader.read(1):
        offset = reader.tell() - 1
        reader.read({b"B": 20, b"C": 25}.get(kind, 4))
        if kind == b"R":
            reader.read_string(), reader.read_string(), reader.read(1)
            for _ in range(reader.read_integer("H")):
                reader.read(1), reader.read_string(), reader.read(8)
        while reader.read(1) != b"\n":
            for _ in range(reader.read_integer("H")):
                if reader.read(1) == b"t":
                    reader.read(reader.read_integer("I"))
        yield output[offset:reader.tell() - 1]


def apply_received_file(consumer, path):
    for message in split_messages(path.read_bytes()):
        # pg_recvlogical resumes at its last fsync, so it repeats transactions.
        if message[:1] != b"C" or int.from_bytes(message[10:18], "big") > consumer.end_lsn:
            consumer.apply_message(message)
