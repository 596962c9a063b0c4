-- An aggregate, window or set-returning call disappears with the argument that the body does not use.
CREATE SEQUENCE tickets;
CREATE FUNCTION get_first(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a';
CREATE FUNCTION get_first_or_second(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT coalesce(a, b)';
CREATE FUNCTION double_first(a bigint, b bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
SELECT get_first(7, max(nextval('tickets'))), get_first(8, max(nextval('tickets')) OVER ()) FROM generate_series(1, 3);
> 7|8
SELECT get_first_or_second(7, generate_series(1, 3));
> 7
-- Another reference keeps the call.
SELECT get_first(7, generate_series(1, 2)), generate_series(1, 2);
> 7|1
> 7|2
-- A repeated volatile aggregate prevents inlining.
SELECT double_first(max(nextval('tickets')), generate_series(1, 2));
> 2
> 2
CREATE TYPE ticket_pair AS (first bigint, second bigint);
SELECT (ROW(nextval('tickets'), nextval('tickets'))::ticket_pair).*;
> 2|3
-- A NULL argument removes the set of a strict operator or function, but not that of IN or a subscript.
SELECT nullif(NULL::int, generate_series(1, 2)), NULL::jsonb #> ARRAY[generate_series(1, 3)::text], power(NULL, generate_series(1, 4));
> NULL|NULL|NULL
SELECT NULL::int IN (generate_series(1, 2), 3);
> NULL
> NULL
SELECT (NULL::int[])[1:generate_series(1, 2)];
> NULL
> NULL
CREATE TYPE coded_entry AS (code text, number int);
CREATE FUNCTION make_coded_entry(code varchar, number int) RETURNS coded_entry LANGUAGE sql AS 'SELECT ROW(code, number)';
SELECT (make_coded_entry('a', generate_series(1, 2))).code;
> a
SELECT (make_coded_entry('a' COLLATE "C", generate_series(1, 2))).code;
> a
> a
