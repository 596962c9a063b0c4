# flags: long
"""A PostgreSQL subscriber applies 100 narrow rows/s, as with REPLICA IDENTITY FULL and no index. It reads continuously and answers each
keepalive. The sender still ends each stream after 60 s, and the transaction is never applied.

Promise: a PostgreSQL subscription applies the changes (S141).
Cause: ChangeSender requests a reply after 128 KiB of messages, which are 8,000 such rows, or 80 s. --control commits the rows in 20 transactions.
"""
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, wait_until

ROW_COUNT = 20_000

with open_group() as source, open_postgresql(15) as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE payments")
    target.execute_sql("""CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.01); RETURN NEW; END';
        CREATE TRIGGER delay_row BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION delay_row();
        ALTER TABLE payments ENABLE ALWAYS TRIGGER delay_row""")
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{source.connection_string}' PUBLICATION wallets WITH (copy_data = false)")
    batch_row_count = ROW_COUNT // 20 if IS_CONTROL else ROW_COUNT
    for offset in range(0, ROW_COUNT, batch_row_count):
        source.execute_sql(f"INSERT INTO payments SELECT {offset} + i FROM generate_series(1, {batch_row_count}) i")
    start_time, log_path = time.monotonic(), target.server.directory / "server.log"

    def list_errors():
        return [line for line in log_path.read_text().splitlines() if "ERROR" in line]

    def get_row_count():
        return target.execute_sql("SELECT count(*) FROM payments")[0][0]

    wait_until(lambda: time.sleep(1) or get_row_count() == ROW_COUNT or (len(list_errors()) >= 2 and not get_row_count()), 480)
    print(f"after {time.monotonic() - start_time:.0f} s:", *list_errors(), sep="\n    ")
    check_equal("rows of the subscriber", get_row_count(), ROW_COUNT)
exit_with_result()
