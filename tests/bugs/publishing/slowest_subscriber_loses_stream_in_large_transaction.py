# flags: open long
"""A PostgreSQL subscriber applies the first 1,100 rows of a large transaction at 10 rows/s. The sender ends its stream after 60 s.

Promise: a PostgreSQL subscription applies the changes (S141).
Cause: that subscriber reports only at a keepalive, which follows each 1,024 messages. --control applies them at 50 rows/s.
"""
import time

from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, wait_until

ROW_COUNT, ROW_DELAY_SECONDS = 200_000, 0.02 if IS_CONTROL else 0.1


def list_errors():
    return [line for line in (target.server.directory / "server.log").read_text().splitlines() if "ERROR" in line]


def get_row_count():
    return target.execute_sql("SELECT count(*) FROM payments")[0][0]


with open_group() as source, open_postgresql(15) as target:
    for side in (source, target):
        side.execute_sql("CREATE TABLE payments (id int PRIMARY KEY)")
    source.execute_sql("CREATE PUBLICATION wallets FOR TABLE payments")
    target.execute_sql(f"""CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep({ROW_DELAY_SECONDS}); RETURN NEW; END';
        CREATE TRIGGER delay_row BEFORE INSERT ON payments FOR EACH ROW WHEN (NEW.id <= 1100) EXECUTE FUNCTION delay_row();
        ALTER TABLE payments ENABLE ALWAYS TRIGGER delay_row""")
    target.execute_sql(f"CREATE SUBSCRIPTION wallets CONNECTION '{source.connection_string}' PUBLICATION wallets WITH (copy_data = false)")
    source.execute_sql(f"INSERT INTO payments SELECT generate_series(1, {ROW_COUNT})")
    wait_until(lambda: time.sleep(1) or get_row_count() == ROW_COUNT or list_errors(), 300)
    print(*list_errors(), sep="\n")
    check_equal("rows of the subscriber", get_row_count(), ROW_COUNT)
exit_with_result()
