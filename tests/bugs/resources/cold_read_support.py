"""Cold point reads and a commit probe on a LimitedGroup with throttled volumes."""
import contextlib
import statistics
import subprocess
import time

import psycopg
from limits_support import LimitedGroup, run_command

ROW_COUNT, BATCH_ROW_COUNT = 200000, 50000


@contextlib.contextmanager
def open_group_with_documents(node_count):
    with LimitedGroup(node_count=node_count, cores_per_node=3, volume_mb=900, memory_budget_mb=128, max_message_size_mb=5,
                      minimum_free_space_mb=64, log_segment_size_mb=8) as group:
        group.execute_sql("CREATE TABLE documents (id int PRIMARY KEY, body text); CREATE TABLE events (id int)")
        for first_id in range(0, ROW_COUNT, BATCH_ROW_COUNT):
            group.execute_sql(f"""INSERT INTO documents SELECT id, repeat(md5(id::text), 30)
                                  FROM generate_series({first_id}, {first_id + BATCH_ROW_COUNT - 1}) id""")
        time.sleep(6)
        for node in group.nodes:
            run_command("sync", "--file-system", node.volume)
        (group.root / "read.sql").write_text(f"\\set id random(0, {ROW_COUNT - 1})\nSELECT length(body) FROM documents WHERE id = :id;\n")
        yield group


def start_readers(group, node, *pgbench_options):
    node.drop_page_cache()
    environment = {**group.get_environment(), "PGHOST": "127.0.0.1", "PGPORT": str(node.port), "PGTARGETSESSIONATTRS": "any"}
    group.clients.append(subprocess.Popen(
        ["/usr/lib/postgresql/15/bin/pgbench", "-n", "-c64", "-T100", *pgbench_options, "-f", group.root / "read.sql"],
        env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))


def measure_median_commit_ms(group, duration_seconds):
    """Drops the page caches twice a second, as for a larger table. Returns early if the connection closes."""
    durations_ms, drop_time, deadline = [], 0, time.monotonic() + duration_seconds
    with contextlib.suppress(psycopg.OperationalError), group.connect() as connection:
        while time.monotonic() < deadline:
            if time.monotonic() > drop_time + 0.5:
                for node in group.nodes:
                    node.drop_page_cache()
                drop_time = time.monotonic()
            start_time = time.monotonic()
            connection.execute("INSERT INTO events VALUES (1)")
            durations_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(0.02)
    return round(statistics.median(durations_ms or [0]))
