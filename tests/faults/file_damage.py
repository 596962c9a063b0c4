"""Damages the files of a node."""

import contextlib

from support.http_endpoints import fetch_metrics
from support.waiting import wait_until

STAGED_FILES = "engine/staging/*/*.sst"
NODE_FILES = ["engine/*.sst", "engine/*.log", "engine/MANIFEST-*", "engine/synced-*", "engine/CURRENT",
              "engine/FORMAT", STAGED_FILES, "engine/staging/*.files", "log/*.log", "log/manifest",
              "identity", "raft_state", "durable_point", "*.copy", "scrub_state", "engine/IDENTITY",
              "engine/OPTIONS-*", "log/end_marker"]
CONTENT_DAMAGES = ["flip", "truncate", "remove"]
FREQUENT_SCRUB_SETTINGS = {"scrub_interval_seconds": 1, "scrub_rate_mb_per_second": 200}


def damage_file(directory, pattern, damage, generator):
    """Damages a random file that matches `pattern` and is not empty. Returns its path, or None."""
    paths = sorted(directory.glob(pattern))
    for path in generator.sample(paths, len(paths)):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            if not (content := file.read().rstrip(b"\0")):
                continue
            offset = generator.randrange(len(content))
            print(f"{damage} {path} offset={offset}")
            if damage == "flip":
                file.seek(offset)
                file.write(bytes([content[offset] ^ 1 << generator.randrange(8)]))
            elif damage == "truncate":
                file.truncate(offset)
            elif damage == "remove":
                path.unlink()
            return path
    return None


def wait_for_scrubs(node):
    """Waits for two scrubs of a node with FREQUENT_SCRUB_SETTINGS."""
    for _ in range(2):
        wait_until(lambda: fetch_metrics(node)["tallydb_scrub_age_seconds"] > 0.5, "a scrub starts")
        wait_until(lambda: fetch_metrics(node)["tallydb_scrub_age_seconds"] < 0.5, "the scrub ends")
