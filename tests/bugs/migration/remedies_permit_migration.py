"""Each refusal of `start` names a remedy, after which the migration works in both directions. A cleanup script deletes rows only once.

Promise: docs/migration.md ("names the object and the remedy"); O130, O131, O132.
"""
from migration_support import check_equal, exit_with_result, open_group, open_postgresql, run_migrate, try_migrate


def check_refusal(source, target, expected_text, *arguments):
    result = try_migrate("start", source, target, *arguments)
    check_equal(f"refusal with {expected_text!r}", (result.returncode, expected_text in result.stderr), (1, True))


with open_postgresql() as server, open_group() as group:
    shop = server.create_database("shop", "TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'")
    shop.execute_sql("""CREATE SEQUENCE trace_numbers MINVALUE -20 MAXVALUE -1 INCREMENT -1 CYCLE;
        CREATE FUNCTION compute_checksum(number int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT number % 97';
        CREATE FUNCTION is_valid(number int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN compute_checksum(number) < 97; END';
        CREATE TABLE balances (merchant text PRIMARY KEY, amount int CHECK (is_valid(amount)), trace_number int DEFAULT nextval('trace_numbers'));
        INSERT INTO balances VALUES ('acme', 1), ('otto', 1), ('Zalando', 1)""")
    options = ["--accept-byte-order", "--table", """balances WHERE (merchant COLLATE "C" >= 'n' AND merchant <> 'zeta')"""]
    for row_filter in ["merchant BETWEEN 'n' AND 'z'", "lower(merchant) = 'otto'", "greatest(merchant, 'n') = 'n'"]:
        check_refusal(shop, group, "depends on the collation", *options[:2], f"balances WHERE ({row_filter})")
    check_refusal(shop, group, "SET search_path", *options)
    shop.execute_sql("ALTER FUNCTION is_valid SET search_path = public; ALTER ROLE postgres SET timezone = 'UTC'")
    check_refusal(shop, group, "hide the server's defaults", *options)
    shop.execute_sql("ALTER DATABASE shop SET timezone = 'UTC'")
    run_migrate("start", shop, group, *options)
    for source, target in [(shop, group), (group, shop), (shop, group)]:
        run_migrate("cutover", source, target)
        check_equal("moved rows", target.execute_sql("UPDATE balances SET amount = amount + 1 WHERE merchant = 'otto'"), 1)
        values = [set(side.execute_sql("SELECT nextval('trace_numbers') FROM generate_series(1, 25)")) for side in (source, target)]
        check_equal("distinct values of each side, and of both", [*map(len, values), len(values[0] | values[1])], [10, 10, 20])

    script = run_migrate("finish", shop, group).stdout
    check_equal("the script fails on the new side", group.run_script(script).returncode != 0, True)
    assert shop.run_script(script[:script.index("\nCOMMIT;")] + "COMMIT;").returncode == 0  # An interruption follows the deletes.
    shop.execute_sql("INSERT INTO balances VALUES ('rewe', 1)")
    check_equal("the script fails the second time", shop.run_script(script).returncode != 0, True)
    check_equal("exit code of the remaining script", shop.run_script(run_migrate("finish", shop, group).stdout).returncode, 0)
    check_equal("remaining rows", shop.execute_sql("SELECT merchant FROM balances ORDER BY 1"), [("acme",), ("rewe",), ("Zalando",)])
    check_equal("remaining triggers", shop.execute_sql("SELECT tgname FROM pg_trigger"), [])

    # In the other direction, only the target has the linguistic collation.
    shop.execute_sql("ALTER ROLE postgres RESET timezone")
    check_refusal(group, server.create_database("empty", "TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"),
                  "depends on the collation", "--table", "balances WHERE (merchant >= 'n')")
exit_with_result()
