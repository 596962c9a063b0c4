-- Each kind of stored expression, and each copy of one, has its own ConversionRules.
CREATE DOMAIN amount AS numeric(18, 2) CHECK (VALUE > 0);
CREATE DOMAIN deadline AS text DEFAULT nullif(date '2020-02-01', timestamp '1970-01-01');
CREATE DOMAIN final_deadline AS deadline;
CREATE DOMAIN period AS text CHECK (VALUE::interval day < '1 day');
CREATE TABLE plans (id int, period period CHECK (period::interval day < '1 day'), fees amount[], default_fees numeric[], all_fees numeric[] GENERATED ALWAYS AS (coalesce(fees, default_fees)) STORED, first_day text, last_day final_deadline) PARTITION BY LIST (id);
CREATE TABLE other_plans PARTITION OF plans DEFAULT;
ALTER TABLE plans ALTER first_day SET DEFAULT nullif(date '2020-02-01', timestamp '1970-01-01');
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE TRIGGER skip_long BEFORE INSERT ON plans FOR EACH ROW WHEN (new.period::interval day > '1 day') EXECUTE FUNCTION skip_row();
INSERT INTO other_plans VALUES (1, '30', NULL, '{1.234}') RETURNING all_fees, first_day, last_day;
-- expected: INSERT 0 1 [('{1.23}', '2020-02-01', '2020-02-01')]
CREATE TABLE copied_plans (LIKE plans INCLUDING ALL);
INSERT INTO copied_plans VALUES (2, '30', NULL, '{1.234}') RETURNING all_fees, first_day;
-- expected: INSERT 0 1 [('{1.23}', '2020-02-01')]
CREATE UNIQUE INDEX ON copied_plans (coalesce(fees, default_fees));
CREATE INDEX CONCURRENTLY ON copied_plans (id) WHERE coalesce(fees, default_fees) @> '{1.231}';
INSERT INTO copied_plans VALUES (2, '30', NULL, '{1.231}') ON CONFLICT (coalesce(fees, default_fees)) DO NOTHING;
-- expected: INSERT 0 0
SELECT id FROM copied_plans WHERE coalesce(fees, default_fees) = '{1.23}';
-- expected: SELECT 1 [('2',)]
ALTER TABLE plans ATTACH PARTITION copied_plans FOR VALUES IN (2);
CREATE FUNCTION get_day(day text = nullif(date '2020-02-01', timestamp '1970-01-01')) RETURNS text LANGUAGE sql AS 'SELECT $1';
CREATE MATERIALIZED VIEW periods AS SELECT DISTINCT period::interval day, get_day() FROM plans;
TABLE periods;
-- expected: SELECT 1 [('00:00:00', '2020-02-01')]
CREATE VIEW short_plans AS SELECT id FROM plans WHERE period::interval day < '1 day';
DELETE FROM short_plans;
-- expected: DELETE 2
-- A type change makes an expression depend on the rules.
CREATE TABLE invoices (due_at timestamp, CHECK (nullif(due_at, timestamp '1970-01-01')::text NOT LIKE '%:%'));
ALTER TABLE invoices ALTER due_at TYPE date;
INSERT INTO invoices VALUES ('2020-02-01');
-- expected: INSERT 0 1
-- A row stays deletable although its key violates a later constraint.
CREATE DOMAIN quantity AS int;
CREATE TABLE orders AS SELECT 0 AS item_count FROM generate_series(1, 2);
CREATE INDEX ON orders ((item_count::quantity));
ALTER DOMAIN quantity ADD CHECK (VALUE > 0);
INSERT INTO orders VALUES (0);
-- expected: ERROR 23514
DELETE FROM orders;
-- expected: DELETE 2
