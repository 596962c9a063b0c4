"""One SELECT that calls a STABLE function with EXECUTE ... USING keeps a copy of the parameters of every call, and exhausts the node's memory.

With a document of 20 kB as a parameter, about 15,000 calls fill a budget of 256 MB, and the statement fails with 53200. Release 0.4.0
completes it with a peak of 54 MB.

Promises: S1 and S5; a statement that streams its rows must not need memory for each of them.
Cause: each EXECUTE with another text has a new StatementPlan::id, so Replanner::RepeatFirstDecision (executor/replanner.cc) adds an entry to the caller's
FirstExecutions for each call. If several indexes compete, the entry holds planned_parameters. The map is not charged, and lasts until
the calling statement ends.
--control declares the function VOLATILE.
"""
from audit_support import check_equal, execute_sql, exit_with_result, open_group, try_sql
from clients_support import IS_CONTROL

BUDGET_MB = 256

with open_group(24780, 1, [f"memory_budget_mb={BUDGET_MB}"]) as group:
    connection = group.connect()
    execute_sql(connection, f"""
        CREATE TABLE payments (id int PRIMARY KEY, merchant int, reference int, receipt text);
        CREATE INDEX ON payments (merchant); CREATE INDEX ON payments (reference);
        INSERT INTO payments SELECT g, g, g, 'receipt' FROM generate_series(1, 100) g;
        CREATE FUNCTION find_payment(table_name text, merchant int, reference int, receipt text) RETURNS int
            {"VOLATILE" if IS_CONTROL else "STABLE"} LANGUAGE plpgsql AS $$ DECLARE payment_id int; BEGIN
            EXECUTE format('SELECT id FROM %I WHERE merchant = %s AND reference = $1 AND receipt = $2', table_name, merchant)
                INTO payment_id USING reference, receipt;
            RETURN payment_id; END $$""")
    result = try_sql(connection, "SELECT count(find_payment('payments', g, g, repeat(md5(g::text), 625))) FROM generate_series(1, 50000) g")
    check_equal(f"the result, with peak_memory_mb={group.get_memory_mb(0, 'VmHWM')}", result, [(0,)])
exit_with_result()
