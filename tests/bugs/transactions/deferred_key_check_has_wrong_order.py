"""The check of a deferrable unique key must follow the foreign keys of its row, and precede its deferred user
triggers.

Promise: PostgreSQL's results. It sorts one row's triggers by name: RI_ConstraintTrigger,
Unique_ConstraintTrigger, lower case. Cause: TableWriter queues the key check before the foreign key
events, and TriggerQueue::RunEvent defers it in Pass::kFire, after Pass::kDefer has deferred the triggers.
No duplicate commits.

--control makes the key immediate, and omits the second violation. --postgresql runs on PostgreSQL 15.
"""
from audit_support import check_equal, execute_sql, exit_with_result, try_sql
from transactions_support import IS_CONTROL, open_server

SCHEMA = f"""
    CREATE TABLE items (id int PRIMARY KEY,
                        rank int UNIQUE DEFERRABLE {'' if IS_CONTROL else 'INITIALLY DEFERRED'});
    CREATE TABLE children (item_id int REFERENCES items, rank int UNIQUE DEFERRABLE);
    INSERT INTO items VALUES (1, 1);
    INSERT INTO children VALUES (1, 1);
    CREATE FUNCTION renumber_items() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN UPDATE items SET rank = id; RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER renumber AFTER INSERT ON items INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION renumber_items()"""

with open_server(21000, node_count=1) as connect:
    connection = connect()
    execute_sql(connection, SCHEMA)
    check_equal("duplicate that a trigger of the same row removes",
                try_sql(connection, "INSERT INTO items VALUES (2, 1)"), "23505")
    check_equal("row that violates both constraints",
                try_sql(connection, f"INSERT INTO children VALUES (9, {2 if IS_CONTROL else 1})"), "23503")
exit_with_result()
