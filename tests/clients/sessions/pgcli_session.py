"""The completion queries and backslash commands of pgcli."""

import os

from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial

SCRIPT = r"""
CREATE TYPE kind AS ENUM ('asset', 'liability')
CREATE DOMAIN cents AS bigint DEFAULT 0 CHECK (VALUE >= 0)
CREATE TABLE accounts (id serial PRIMARY KEY, kind kind DEFAULT 'asset', balance numeric CHECK (balance > 0))
CREATE TABLE entries (account integer REFERENCES accounts, amount cents)
CREATE VIEW totals AS SELECT sum(balance) FROM accounts
CREATE FUNCTION fee(amount numeric, code text = 'a', OUT total numeric) LANGUAGE sql AS 'SELECT amount'
BEGIN
ALTER TABLE entries ADD memo text
\d entries
ROLLBACK
\d+ accounts
\dt
\di
\dv
\ds
\df
\dT
\dD
\dx
\sf fee
"""


def main():
    executor = PGExecute(*(os.environ[f"PG{name}"]
                           for name in ("DATABASE", "USER", "PASSWORD", "HOST", "PORT")))
    for command in SCRIPT.strip().splitlines():
        for _, rows, headers, status, *_ in executor.run(command, PGSpecial()):
            print(f"{headers} {list(rows or [])} {status}".replace(repr(os.environ["PGUSER"]), "OWNER"))
    for name in ("tables", "table_columns", "views", "view_columns", "datatypes", "foreignkeys"):
        print(sorted(item for item in getattr(executor, name)() if item[0] == "public"))
    print([vars(function) for function in executor.functions() if function.schema_name == "public"])
    print(executor.search_path(), "public" in executor.schemata(), executor.dbname in executor.databases())


if __name__ == "__main__":
    main()
