# flags: open
"""A subscription stores values that violate the CHECK or NOT NULL of a column's domain, in its copy and in its stream.

The source has the base types, or a domain that has not got the constraint yet. A table's own CHECK disables the subscription, and
PostgreSQL 18 refuses these rows too. Afterwards the subscriber's own pg_dump cannot be restored.

Promises: a domain's constraints hold for every stored value; S159 exempts only foreign keys and triggers.
Cause: CompiledTable::ParseRow (src/sql/session/apply/table_applier.cc) expects ParseText to check domains, but that only converts
the text, and a NULL skips it. CompleteAndCheckRow checks only the table's constraints.
--control has the same conditions as table constraints.
"""
from access_controls_support import (IS_CONTROL, execute_checked, exit_with_failures, format_connection_string, open_session,
                                     run_group, wait_for_subscription)
from support.waiting import wait_until

DOMAINS = "CREATE DOMAIN positive_amount AS numeric CHECK (VALUE > 0); CREATE DOMAIN required_amount AS numeric NOT NULL"
# Each case has the source's type, the subscriber's type, the equivalent table constraint and the value.
CASES = [("numeric", "positive_amount", "numeric CHECK (amount > 0)", "-100"),
         ("numeric", "required_amount", "numeric NOT NULL", "NULL"),
         ("numeric[]", "positive_amount[]", "numeric[] CHECK (0 < ALL (amount))", "'{-100}'")]

failures = []
with run_group() as source, run_group() as target:
    publisher, subscriber = open_session(source), open_session(target)
    execute_checked(subscriber, DOMAINS)
    for source_type, domain_type, constrained_type, value in CASES:
        for is_streamed in (False, True):
            insertion = f"INSERT INTO transfers VALUES (1, {value})"
            execute_checked(publisher, f"CREATE TABLE transfers (id integer PRIMARY KEY, amount {source_type}); CREATE PUBLICATION p FOR TABLE transfers")
            execute_checked(subscriber, f"CREATE TABLE transfers (id integer PRIMARY KEY, amount {constrained_type if IS_CONTROL else domain_type})")
            assert subscriber.execute(insertion).sqlstate in ("23514", "23502")
            if not is_streamed:
                execute_checked(publisher, insertion)
            execute_checked(subscriber, f"CREATE SUBSCRIPTION s CONNECTION '{format_connection_string(source)}' PUBLICATION p")
            wait_for_subscription(subscriber)
            if is_streamed:
                execute_checked(publisher, insertion)
            wait_until(lambda: execute_checked(subscriber, "SELECT id FROM transfers UNION SELECT 0 FROM tallydb_subscriptions WHERE error_code IS NOT NULL"),
                       "the row is applied or refused")
            if rows := execute_checked(subscriber, "SELECT amount FROM transfers"):
                failures.append(f"{is_streamed=}: a column of type {domain_type} has {rows}")
            execute_checked(subscriber, "DROP SUBSCRIPTION s")
            execute_checked(subscriber, "DROP TABLE transfers")
            execute_checked(publisher, "DROP PUBLICATION p; DROP TABLE transfers")
exit_with_failures(failures)
