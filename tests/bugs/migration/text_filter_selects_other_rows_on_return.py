"""A split from a PostgreSQL database with a linguistic collation has a filter that orders text. Each side evaluates it in its own order,
so some moved rows are outside the group's fence and its publication. Before the cutover, both sides accept writes of such a row. After
it, their updates do not reach PostgreSQL, and the return exits with 0 without them.

Promise: `cutover` exits with 0 only if the target has every acknowledged write of the selected rows; at most one side accepts writes
(O129); the old side has every later write (O130). Nearly every PostgreSQL database needs --accept-byte-order, and the manual does not
say that it affects the filters.
Cause: both sides get the text of one filter (FormatTableSelection, FormatFenceFunction). No check refuses a filter that depends on the
collation or counts the copied rows that are outside it, and CanRowsDiverge (src/cli/migration_checks.cc) does not select the table.
--control uses a database with byte order, in which the filter selects the same two rows.
"""
from migration_support import IS_CONTROL, check_equal, exit_with_result, open_group, open_postgresql, try_migrate

with open_postgresql() as server, open_group() as target:
    source = server.create_database("shop", "" if IS_CONTROL else "TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
    merchant = "zalando" if IS_CONTROL else "Zalando"
    source.execute_sql("CREATE TABLE balances (merchant text PRIMARY KEY, amount bigint);"
                       f"INSERT INTO balances VALUES ('acme', 100), ('otto', 100), ('{merchant}', 100)")
    if try_migrate("start", source, target, "--accept-byte-order", "--table", "balances WHERE (merchant >= 'n')").returncode == 0:
        assert target.execute_sql("SELECT count(*) FROM balances") == [(2,)]
        result = target.try_sql(f"UPDATE balances SET amount = amount WHERE merchant = '{merchant}'")
        check_equal("SQLSTATE of a write of a moved row on the follower", str(result)[:5], "25006")
        if try_migrate("cutover", source, target).returncode == 0:
            assert target.execute_sql("UPDATE balances SET amount = amount + 50") == 2
            if try_migrate("cutover", target, source).returncode == 0:
                check_equal("balances after the return", source.execute_sql("SELECT * FROM balances ORDER BY merchant"),
                            [("acme", 100), ("otto", 150), (merchant, 150)])
exit_with_result()
