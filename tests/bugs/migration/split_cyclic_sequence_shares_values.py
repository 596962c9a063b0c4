"""After a split, a CYCLE sequence (such as one of trace numbers) gives the sides alternate values only until it wraps. From then on,
both sides issue the same odd values, and nobody issues the even ones.

Promise: a split shares no ids; docs/migration.md ("the sides take alternate values").
Cause: DivideSequence (src/cli/migration_sequences.cc) changes only the increment and the value. A wrap restarts at MINVALUE, which is
equal on both sides. --control stops before the wrap.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, run_migrate, try_migrate

with open_group() as source, open_group() as target:
    source.execute_sql(f"""CREATE SEQUENCE trace_numbers MAXVALUE 999999 CYCLE START {1 if IS_CONTROL else 999990};
        CREATE TABLE payments (tenant int, trace_number int DEFAULT nextval('trace_numbers'), PRIMARY KEY (tenant, trace_number))""")
    if try_migrate("start", source, target, "--table", "payments WHERE (tenant = 2)").returncode == 0:
        run_migrate("cutover", source, target)
        source_numbers, target_numbers = [
            set(side.execute_sql(f"INSERT INTO payments (tenant) SELECT {tenant} FROM generate_series(1, 10) RETURNING trace_number"))
            for side, tenant in [(source, 1), (target, 2)]]
        check_equal("values that both sides have issued", sorted(source_numbers & target_numbers), [])
exit_with_result()
