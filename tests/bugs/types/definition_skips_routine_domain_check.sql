-- A definition accepted an array or row literal that violates a domain constraint with a call, so that each later use failed.
CREATE TABLE limits AS SELECT 1 AS minimum;
CREATE FUNCTION is_allowed(int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 >= minimum FROM limits';
CREATE DOMAIN quantity AS int CHECK (is_allowed(VALUE));
CREATE TYPE order_line AS (quantity quantity);
CREATE TABLE orders (id int, quantities quantity[]);
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TABLE drafts (line order_line DEFAULT '(0)');
-- expected: ERROR 23514
CREATE TABLE drafts (line order_line DEFAULT '(2)');
ALTER TABLE orders ALTER quantities TYPE quantity[] USING '{0}';
-- expected: ERROR 23514
ALTER TABLE orders ALTER quantities TYPE quantity[] USING '{2}';
ALTER TABLE orders ALTER quantities SET DEFAULT '{0}';
-- expected: ERROR 23514
ALTER TABLE orders ALTER quantities SET DEFAULT '{2}';
ALTER TABLE orders ADD CHECK (quantities >= '{0}'::quantity[]);
-- expected: ERROR 23514
ALTER TABLE orders ADD CHECK (quantities >= '{2}'::quantity[]);
CREATE INDEX ON orders (id) WHERE quantities <> '{0}'::quantity[];
-- expected: ERROR 23514
CREATE INDEX ON orders (id) WHERE quantities <> '{2}'::quantity[];
CREATE POLICY large_orders ON orders USING (quantities > '{0}'::quantity[]);
-- expected: ERROR 23514
CREATE POLICY large_orders ON orders USING (quantities > '{2}'::quantity[]);
CREATE TRIGGER keep_row BEFORE INSERT ON orders FOR EACH ROW WHEN (NEW.quantities > '{0}'::quantity[]) EXECUTE FUNCTION keep_row();
-- expected: ERROR 23514
CREATE TRIGGER keep_row BEFORE INSERT ON orders FOR EACH ROW WHEN (NEW.quantities > '{2}'::quantity[]) EXECUTE FUNCTION keep_row();
CREATE DOMAIN quantity_list AS quantity[] DEFAULT '{0}';
-- expected: ERROR 23514
CREATE DOMAIN quantity_list AS quantity[] DEFAULT '{2}';
CREATE FUNCTION get_quantities(quantity[] DEFAULT '{0}') RETURNS quantity[] LANGUAGE sql AS 'SELECT $1';
-- expected: ERROR 23514
CREATE FUNCTION get_quantities(quantity[] DEFAULT '{2}') RETURNS quantity[] LANGUAGE sql AS 'SELECT $1';
CREATE VIEW minimums AS SELECT '{0}'::quantity[] AS quantities;
-- expected: ERROR 23514
CREATE VIEW minimums AS SELECT '{2}'::quantity[] AS quantities;
CREATE MATERIALIZED VIEW stored_minimums AS SELECT '{0}'::quantity[] AS quantities WITH NO DATA;
-- expected: ERROR 23514
CREATE MATERIALIZED VIEW stored_minimums AS SELECT '{2}'::quantity[] AS quantities WITH NO DATA;
INSERT INTO orders (id) VALUES (1) RETURNING quantities, get_quantities(), (TABLE minimums);
-- expected: INSERT 0 1 [('{2}', '{2}', '{2}')]
-- DDL does not check the literals of existing definitions again.
UPDATE limits SET minimum = 3;
CREATE VIEW copied_minimums AS TABLE minimums;
ALTER TABLE orders RENAME id TO order_id;
ALTER TABLE drafts ADD note text;
