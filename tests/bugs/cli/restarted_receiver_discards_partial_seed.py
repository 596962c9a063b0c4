# flags: long
"""After its own restart, the receiver of a seed waits only 10 s for its donor, and then deletes every copied file (C40).

repair.md promises a wait of half the time that the copy has taken. Seeder::RequestSeed (src/commit/seeding/seeder.cc) restores only
the donor's address, and waits kDonorOutageFactor election timeouts. Here both nodes are killed after 70 s of copying, and the donor
returns 15 s later than the receiver. --control restarts only the donor, with the same outage.
"""
import re
import time

from audit_support import check_equal, execute_sql, exit_with_result, open_group, wait_until
from runtime_support import IS_CONTROL, read_server_log

settings = ["memory_budget_mb=64", "sql_thread_count=1", "log_segment_size_mb=4", "log_retention_seconds=1", "seed_rate_mb_per_second=1"]
with open_group(15600, 6, settings) as group:
    connection = group.connect()
    receiver_index = (group.get_primary_index() + 1) % 6
    group.stop_node(receiver_index)
    execute_sql(connection, "CREATE TABLE events (id serial PRIMARY KEY, payload text)")
    for _ in range(240):
        execute_sql(connection, "INSERT INTO events (payload) SELECT string_agg(md5(random()::text), '') "
                                "FROM generate_series(0, 14999) number GROUP BY number / 30")
    time.sleep(10)
    group.start_node(receiver_index)

    def list_donor_indexes():
        text = "\n".join(read_server_log(group, receiver_index))
        return [int(port) - group.base_port - 10 for port in re.findall(r"copying a seed .*:(\d+)", text)]

    def get_copied_mb():
        return sum(path.stat().st_size for path in (group.get_node_directory(receiver_index) / "seed").glob("*.sst")) >> 20

    donor_index = wait_until(list_donor_indexes)[0]
    time.sleep(70)
    group.stop_node(donor_index)
    copied_mb = get_copied_mb()
    if not IS_CONTROL:
        group.stop_node(receiver_index)
        group.start_node(receiver_index)
    time.sleep(15)
    group.start_node(donor_index)
    wait_until(lambda: len(list_donor_indexes()) > 1)
    time.sleep(2)
    print(f"donors: {list_donor_indexes()}; complete files: {copied_mb} MiB before, {get_copied_mb()} MiB after")
    check_equal("the copy continues with its donor", set(list_donor_indexes()), {donor_index})
exit_with_result()
