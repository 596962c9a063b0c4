# flags: open
"""A migration to PostgreSQL, or a return to it, doubles the writes of each ENABLE ALWAYS trigger, such as ledger or audit rows.
`start` and `cutover` exit with 0. A group refuses such a trigger as a follower, but nothing does so for PostgreSQL.

Promise: O123, O130 (a live database moves back to PostgreSQL; the old side has every later write, once).
Cause: CopySchema (src/cli/migration_start.cc) copies the trigger with its firing mode, and PostgreSQL's copy and applier fire it
for rows whose effects the stream also has. Neither Subscribe nor PrepareReverseDirection checks `tgenabled`.
--control omits ENABLE ALWAYS.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

QUERY = "SELECT transfer_id, count(*), sum(amount) FROM ledger_entries GROUP BY 1 ORDER BY 1"

with open_group() as source, open_postgresql() as target:
    source.execute_sql("""CREATE TABLE transfers (id int PRIMARY KEY, amount bigint);
        CREATE TABLE ledger_entries (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), transfer_id int, amount bigint);
        CREATE FUNCTION book_transfer() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO public.ledger_entries (transfer_id, amount) VALUES (NEW.id, NEW.amount); RETURN NULL; END';
        CREATE TRIGGER book_transfer AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION book_transfer();
        INSERT INTO transfers VALUES (1, 100)""")
    if not IS_CONTROL:
        source.execute_sql("ALTER TABLE transfers ENABLE ALWAYS TRIGGER book_transfer")
    if try_migrate("start", source, target).returncode == 0:
        source.execute_sql("INSERT INTO transfers VALUES (2, 7)")
        if try_migrate("cutover", source, target).returncode == 0:
            check_equal("ledger of the target", target.execute_sql(QUERY), source.execute_sql(QUERY))
exit_with_result()
