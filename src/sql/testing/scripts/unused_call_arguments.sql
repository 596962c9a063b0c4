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
