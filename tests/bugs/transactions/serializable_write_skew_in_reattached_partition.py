"""Two SERIALIZABLE transactions both find no payout for a day, both insert one, and both commit.

Trigger: after the first transaction's read, a partition is detached and attached again with wider bounds.
In the second case, a rollback to a savepoint has released the read's table locks, and a new partition
replaces the one that it has read.

Cause: RecordFuturePartitionReads (src/sql/executor/partition_predicates.cc) omits the id of every current
partition, including those that the scan has pruned and not locked, whose bounds can therefore change. Without
a gap it records nothing, which relies on table locks that a rollback to a savepoint releases.

--control runs the DDL before the read.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from constraints_support import IS_CONTROL, open_server, start_statement

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"
CASES = [
    ("wider bounds", 150, "{}", "ALTER TABLE payouts ATTACH PARTITION first_payouts"),
    ("replaced partition", 50, "SAVEPOINT first; {}", "CREATE TABLE second_payouts PARTITION OF payouts"),
]

with open_server(node_count=1) as server:
    first, second = server.connect(), server.connect()
    for name, day, read_template, addition in CASES:
        execute_sql(first, """
            DROP TABLE IF EXISTS payouts, first_payouts;
            CREATE TABLE payouts (day int, session_number int) PARTITION BY RANGE (day);
            CREATE TABLE first_payouts PARTITION OF payouts FOR VALUES FROM (0) TO (100)""")
        migration = f"""{BEGIN}; ALTER TABLE payouts DETACH PARTITION first_payouts;
                        {addition} FOR VALUES FROM (0) TO (200); COMMIT;"""
        if IS_CONTROL:
            execute_sql(second, migration)
        count_query = f"SELECT count(*) FROM payouts WHERE day = {day}"
        assert execute_sql(first, f"{BEGIN}; {read_template.format(count_query)}") == [(0,)]
        if "SAVEPOINT" in read_template:
            execute_sql(first, "ROLLBACK TO first")
        second_payout = start_statement(second, f"""
            {'' if IS_CONTROL else migration}
            {BEGIN}; INSERT INTO payouts SELECT {day}, 2 WHERE ({count_query}) = 0; COMMIT""", 1)
        try_sql(first, f"INSERT INTO payouts VALUES ({day}, 1)")
        try_sql(first, "COMMIT")
        second_payout.result()
        try_sql(second, "ROLLBACK")
        check_equal(f"{name}: committed payouts of day={day}", execute_sql(first, count_query), [(1,)])
exit_with_result()
