"""asyncpg cannot send a parameter whose type is an array of a domain: Bind fails with 42804.

Cause: asyncpg sends the OID of the base type as the element type, and ReadArray accepts only that of the domain.
--control uses an array of the base type. --postgresql runs the trigger on PostgreSQL.
"""
import asyncio
import sys

import asyncpg
from psycopg.conninfo import conninfo_to_dict

from audit_support import check_equal, exit_with_result
from servers import PostgresServer, TallyServer


async def check_array_parameters(dsn):
    options = conninfo_to_dict(dsn)
    options["database"] = options.pop("dbname")
    connection = await asyncpg.connect(**options)
    element_type = "varchar(3)" if "--control" in sys.argv else "currency"
    await connection.execute(f"""
        CREATE DOMAIN currency AS varchar(3);
        CREATE TABLE wallets (id int, currencies {element_type}[]);
        INSERT INTO wallets VALUES (1, '{{EUR}}')""")
    for statement in ("SELECT id FROM wallets WHERE currencies @> $1", "UPDATE wallets SET currencies = $1 RETURNING id"):
        try:
            result = await connection.fetchval(statement, ["EUR"])
        except asyncpg.DatatypeMismatchError as error:
            result = str(error)
        check_equal(statement, result, 1)
    await connection.close()


if "--postgresql" in sys.argv:
    with PostgresServer(5544) as server:
        asyncio.run(check_array_parameters(server.create_database("tallydb")))
else:
    with TallyServer(5600) as server:
        asyncio.run(check_array_parameters(server.dsn))
exit_with_result()
