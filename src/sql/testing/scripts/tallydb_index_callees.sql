-- A function that takes a name which an index's function calls rebuilds the index, once no callee is missing.
CREATE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION get_factor() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION make_code(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 * get_factor() + get_offset(); END';
CREATE TABLE accounts AS SELECT generate_series(1, 3) AS id;
CREATE UNIQUE INDEX ON accounts (make_code(id)) WHERE id > 0;
DROP FUNCTION get_offset, get_factor;
CREATE FUNCTION get_offset() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 100';
CREATE FUNCTION get_new_factor() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
ALTER FUNCTION get_new_factor RENAME TO get_factor;
INSERT INTO accounts VALUES (1);
> ERROR 23505
DROP FUNCTION get_factor;
CREATE FUNCTION get_factor() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0';
> ERROR 23505
