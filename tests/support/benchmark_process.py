"""Runs `tallydb bench` in the background."""

import json
import signal
import subprocess
import tempfile

from support.commands import run_command
from support.paths import TALLYDB_EXECUTABLE
from support.waiting import wait_until


def format_options(options):
    """Maps {"accounts": 5, "no_check": True} to ["--accounts=5", "--no-check"]."""
    return [f"--{name.replace('_', '-')}" + ("" if value is True else f"={value}")
            for name, value in options.items()]


def run_benchmark(server, executable=TALLYDB_EXECUTABLE, **options):
    """Runs `tallydb bench` to its end against a group or PostgreSQL, and returns its JSON report."""
    arguments = ["bench", "--json", *format_options(options)]
    return json.loads(run_command(executable, *arguments, env=server.get_environment()).stdout)


class BenchmarkProcess:
    """Runs transfers until `finish`. As a context manager, it is killed on exit."""

    def __init__(self, server, executable=TALLYDB_EXECUTABLE, **options):
        options = {"warmup": 0, "duration": 1e6, "progress_interval": 0.1, "json": True, **options}
        self._progress_file = tempfile.NamedTemporaryFile("a")
        self._progress_reader = open(self._progress_file.name)
        self._process = subprocess.Popen([executable, "bench", *format_options(options)], text=True,
                                         env=server.get_environment(), stdout=subprocess.PIPE,
                                         stderr=self._progress_file)

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._process.kill()
        self._process.communicate()
        self._progress_reader.close()
        self._progress_file.close()

    def wait_for_commits(self, **options):
        """Waits for a progress interval that starts after this call and has a commit."""
        self._read_progress()
        lines = []

        def has_new_commit():
            lines.extend(self._read_progress())
            return any(" commits/s" in line and " 0 commits/s" not in line for line in lines[1:])

        wait_until(has_new_commit, "transfers commit", **options)

    def finish(self):
        """Ends the run, asserts that its ledger check passes, and returns the JSON report."""
        self._process.send_signal(signal.SIGINT)
        output, _ = self._process.communicate(timeout=600)
        assert self._process.returncode == 0, f"bench failed: {self._progress_reader.read()[-300:]}"
        return json.loads(output)

    def _read_progress(self):
        has_exited = self._process.poll() is not None
        lines = self._progress_reader.readlines()
        assert not has_exited, f"bench exited with {self._process.returncode}: {lines[-3:]}"
        return lines
