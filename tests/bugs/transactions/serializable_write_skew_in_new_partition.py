"""Two SERIALIZABLE withdrawals both commit if a partition is created after the first has read the balance.

Cause: executor/operators/partition_scan.cc records reads only in the keyspaces of the partitions that exist at the scan.
CREATE TABLE ... PARTITION OF does not wait for readers of the partitioned table, and the commit validation does
not compare the partition list, so a phantom in the new partition conflicts with nothing.

--control creates the partition before the first transaction.
"""
from schema_support import IS_CONTROL, execute_checked, report_failures
from servers import Session, TallyServer

CREATE_PARTITION = "CREATE TABLE postings_2 PARTITION OF postings FOR VALUES FROM (2) TO (3)"
READ_BALANCE = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(amount) FROM postings WHERE account = 1"


def withdraw_and_commit(session, balance_result, posting_id):
    if balance_result.rows == [("100",)]:
        session.execute(f"INSERT INTO postings VALUES (2, {posting_id}, 1, -100)")
    return session.execute("COMMIT")


with TallyServer(24630) as server:
    first, second, maintenance = (Session(server.dsn) for _ in range(3))
    execute_checked(maintenance, """
        CREATE TABLE postings (day int, id int, account int, amount int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day);
        CREATE INDEX ON postings (account);
        CREATE TABLE postings_1 PARTITION OF postings FOR VALUES FROM (1) TO (2);
        INSERT INTO postings VALUES (1, 1, 1, 100);
        SET lock_timeout = '2s'""")
    if IS_CONTROL:
        execute_checked(maintenance, CREATE_PARTITION)
    first_balance = first.execute(READ_BALANCE)
    if not IS_CONTROL:
        print("CREATE:", maintenance.execute(CREATE_PARTITION))
    print("second:", withdraw_and_commit(second, second.execute(READ_BALANCE), 2))
    print("first:", withdraw_and_commit(first, first_balance, 3))
    balance = int(execute_checked(maintenance, "SELECT sum(amount) FROM postings")[0][0])
report_failures([f"write skew at SERIALIZABLE: expected balance >= 0, actual={balance}"] if balance < 0 else [])
