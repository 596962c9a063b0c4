"""A new unique index whose predicate has ROW('01/02/2020'::text, 30)::terms admits a duplicate
if two sessions have different values of DateStyle. PostgreSQL refuses the index with 42P17.

Cause: CoerceRecord (src/sql/analyzer/user_type_coercion.cc) converts the text constant during the analysis,
so the predicate seems immutable, but CoerceLiteral reads the stored field with the settings of each session.
--control omits the cast to text.
"""
import sys

from audit_support import check_equal, exit_with_result
from servers import Session, TallyServer

PREDICATE = f"terms >= ROW('01/02/2020'{'' if '--control' in sys.argv else '::text'}, 30)::terms"
INSERTION = "INSERT INTO contracts VALUES (1, ROW('2020-01-15', 30))"

with TallyServer(24501) as server:
    day_first_session, month_first_session = Session(server.dsn), Session(server.dsn)
    result = month_first_session.execute(f"""CREATE TYPE terms AS (start_date date, day_count int);
        CREATE TABLE contracts (id int, terms terms);
        CREATE UNIQUE INDEX ON contracts (id) WHERE {PREDICATE}""")
    assert result.sqlstate in ("", "42P17"), result
    if not result.sqlstate:
        day_first_session.execute("SET DateStyle = 'ISO, DMY'")
        sqlstates = [each.execute(INSERTION).sqlstate for each in (month_first_session, day_first_session)]
        check_equal("SQLSTATE of two equal insertions", sqlstates, ["", "23505"])
exit_with_result()
