# flags: open
"""A subscription evaluates constraints in UTC, whatever ALTER DATABASE ... SET TimeZone says. So a CHECK that holds in every
session of both sides disables the subscription, and fails `migrate start`.
PostgreSQL's applier uses the database's settings.

Promise: S155 (a subscription copies the rows and applies the transactions), O123.
Cause: ApplySession::Open (src/sql/session/apply/apply_session.cc) starts from SettingValues::MakeDefaults, without the settings of
the database or the owner. --control keeps UTC.
"""
from migration_support import IS_CONTROL, check_equal, create_subscription, exit_with_result, open_group, open_postgresql

TIME_ZONE = "UTC" if IS_CONTROL else "Asia/Tokyo"
SCHEMA = "CREATE TABLE transfers (id int PRIMARY KEY, created_at timestamptz, booking_date date CHECK (booking_date = created_at::date))"

with open_postgresql() as source, open_group() as target:
    source.execute_sql(f"ALTER DATABASE postgres SET TimeZone = '{TIME_ZONE}'")
    target.execute_sql(f"ALTER DATABASE tallydb SET TimeZone = '{TIME_ZONE}'")
    source.execute_sql(f"{SCHEMA}; INSERT INTO transfers VALUES (1, '2027-01-02 01:00', '2027-01-02'); CREATE PUBLICATION wallets FOR ALL TABLES")
    target.execute_sql(f"{SCHEMA}; INSERT INTO transfers VALUES (1, '2027-01-02 01:00', '2027-01-02'); DELETE FROM transfers")
    create_subscription(target, source)
    check_equal("state and error", target.execute_sql("SELECT state, error_message FROM tallydb_subscriptions"), [("streaming", None)])
exit_with_result()
