"""Sessions that need the same catalog version at the same time share one load of it."""

import contextlib

from psycopg.pq import ExecStatus


def test_sessions_share_the_load_of_a_new_catalog_version(start_group):
    group = start_group(node_count=1, sql_thread_count=2, memory_budget_mb=2048)
    with contextlib.ExitStack() as stack:
        writer, *readers = [stack.enter_context(group.connect()) for _ in range(81)]
        columns = ", ".join(f"c{index} int" for index in range(50))
        writer.execute(f"CREATE TABLE transfers ({columns}) PARTITION BY LIST (c0)")
        writer.execute("".join(f"CREATE TABLE transfers_{day} PARTITION OF transfers FOR VALUES IN ({day});"
                               for day in range(400)))
        with writer.transaction():
            writer.execute("ALTER TABLE transfers ADD COLUMN note text")
            for reader in readers:  # The table lock delays each of them until the commit.
                reader.pgconn.send_query(b"SELECT * FROM transfers_0")
            initial_peak_mb = group.nodes[0].get_memory_mb("VmHWM")
        for reader in readers:
            reader.pgconn.nonblocking = 0
            result = reader.pgconn.get_result()
            assert (result.status, result.nfields) == (ExecStatus.TUPLES_OK, 51), result.error_message
            assert reader.pgconn.get_result() is None
        assert group.nodes[0].get_memory_mb("VmHWM") - initial_peak_mb < 80
