"""Reads a change stream up to its current end or its failure."""
import json
import subprocess
import time

from recovery_support import EXECUTABLE


def start_follower(group, *arguments, executable=EXECUTABLE):
    command = [executable, "log", "dump", "--follow", "--peer", group.nodes[0].peer_address, "--credentials", group.credentials_path]
    return subprocess.Popen([*command, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def read_stream(group, *arguments, executable=EXECUTABLE):
    """Commits a marker, and returns the lines before it and the error text. The group must have one node."""
    marker = f"marker_{time.time_ns()}"
    group.commit_sql(f"CREATE TABLE {marker} (id int)")
    lines = []
    with start_follower(group, *arguments, executable=executable) as follower:
        for text in follower.stdout:
            if marker in text:
                follower.kill()
                break
            lines.append(json.loads(text))
        return lines, follower.stderr.read()


def list_tokens(lines):
    """Returns the position and the token of each line that has one."""
    return [(position, line["resume_token"]) for position, line in enumerate(lines) if "resume_token" in line]
