"""A role that may only execute a SECURITY DEFINER transfer commits its credit without its debit, with one SELECT (C3, S10, S11, S50).

Cause: HashLookup::ContinueBuild (src/sql/executor/operators/hash_lookup.cc) discards every error of StoreRow, because the build tests rows that the
lookups may never read. JoinPlanner's CanAdapt admits STABLE routines, which can call volatile ones, and nothing rolls their writes back.
So a failed INSERT also keeps its row, against a unique index or a foreign key, and a cancel request is lost (S41).
--control joins 20 rows, which starts no build. --postgresql runs the statements on PostgreSQL.
"""
import contextlib
import sys
import threading
import time

import psycopg2

from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from followup_support import IS_CONTROL
from servers import PostgresServer

OWNER_SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0));
    CREATE TABLE payments (id int PRIMARY KEY, idempotency_key text UNIQUE, account_id int REFERENCES accounts);
    INSERT INTO accounts VALUES (1, 100), (2, 100);
    INSERT INTO payments VALUES (1, 'first', 1);
    CREATE FUNCTION transfer(amount int) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp AS $$ BEGIN
        UPDATE accounts SET balance = balance + amount WHERE id = 1;
        UPDATE accounts SET balance = balance - amount WHERE id = 2; END $$;
    GRANT INSERT ON payments TO application"""
APPLICATION_SCHEMA = f"""
    CREATE TEMP TABLE items (id int PRIMARY KEY, amount int);
    CREATE TEMP TABLE orders (id int PRIMARY KEY, item_id int);
    INSERT INTO items SELECT i, i FROM generate_series(0, 300) i;
    INSERT INTO orders SELECT i, i * 7 % 300 + 1 FROM generate_series(1, {20 if IS_CONTROL else 20000}) i;
    CREATE FUNCTION pg_temp.run_statement(statement text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE statement; END $$;
    CREATE FUNCTION pg_temp.check_item(amount int, statement text) RETURNS boolean STABLE LANGUAGE plpgsql AS $$ BEGIN
        IF amount = 0 THEN PERFORM pg_temp.run_statement(statement); END IF; RETURN true; END $$"""
JOIN = "SELECT count(items.id) FROM orders LEFT JOIN items ON items.id = item_id AND pg_temp.check_item(amount, %s)"

with contextlib.ExitStack() as stack:
    create_role = "CREATE ROLE application LOGIN PASSWORD 'application'"
    if "--postgresql" in sys.argv:
        server = stack.enter_context(PostgresServer(15700))
        server.execute_as_superuser(create_role)
        owner = psycopg2.connect(server.create_database("tallydb"))
        owner.autocommit = True
    else:
        owner = stack.enter_context(open_group(15600, 1)).connect()
        execute_sql(owner, create_role)
    execute_sql(owner, OWNER_SCHEMA)
    application = psycopg2.connect(host="127.0.0.1", port=owner.info.port, user="application", password="application", dbname="tallydb")
    application.autocommit = True
    execute_sql(application, APPLICATION_SCHEMA)
    for statement in ["SELECT transfer(1000)", "INSERT INTO payments VALUES (2, 'first', 1)", "INSERT INTO payments VALUES (3, 'third', 99)"]:
        print(f"{statement}: alone {try_sql(application, statement)}, in the join {try_sql(application, JOIN, [statement])}")
    check_equal("balances", execute_sql(owner, "SELECT balance FROM accounts ORDER BY id"), [(100,), (100,)])
    check_equal("payments", execute_sql(owner, "SELECT * FROM payments ORDER BY id"), [(1, "first", 1)])

    timer, start_time = threading.Timer(2, application.cancel), time.monotonic()
    timer.start()
    result = try_sql(application, JOIN, ["SELECT pg_sleep(10)"])
    timer.cancel()
    if time.monotonic() - start_time >= 2:
        check_equal("result after a cancel request", result, "57014")
exit_with_result()
