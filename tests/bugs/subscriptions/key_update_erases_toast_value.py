# flags: open
"""A subscription replaces an unchanged TOAST value with NULL, without an error, when PostgreSQL updates the key of a row in a
partitioned table that has REPLICA IDENTITY FULL. That ALTER TABLE does not reach the partitions. `migrate cutover` then
succeeds without the value. A PostgreSQL subscriber keeps it.

Promise: S155, O123 (a subscription applies whole transactions once and in order; a migration loses no write).
Cause: with publish_via_partition_root, which `migrate --table` sets, the Relation message flags every column as part of the
root's identity, but the old tuple has only the partition's key and NULL elsewhere. TableApplier::ApplyChange
(src/sql/session/apply/table_applier.cc) fills each omitted identity column from that old tuple. An omitted value is never NULL.
--control omits the ALTER TABLE.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

QUERY = "SELECT id, booking_date::text, length(document) FROM transfers"

with open_postgresql() as source, open_group() as target:
    source.execute_sql("""CREATE TABLE transfers (id bigint, booking_date date, document text, PRIMARY KEY (id, booking_date))
            PARTITION BY RANGE (booking_date);
        CREATE TABLE transfers_2027 PARTITION OF transfers FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
        INSERT INTO transfers SELECT 1, '2027-01-09', string_agg(md5(n::text), '') FROM generate_series(1, 300) n""")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE transfers REPLICA IDENTITY FULL")
    if try_migrate("start", source, target, "--table", "transfers").returncode == 0:
        source.execute_sql("UPDATE transfers SET booking_date = '2027-01-11'")
        if try_migrate("cutover", source, target).returncode == 0:
            check_equal("rows of the target", target.execute_sql(QUERY), source.execute_sql(QUERY))
exit_with_result()
