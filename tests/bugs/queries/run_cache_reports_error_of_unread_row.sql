-- The run cache evaluates the outputs of rows that no lookup reads, and discards only some classes of their errors.
CREATE TABLE entries (id int PRIMARY KEY, account int, source text);
CREATE INDEX ON entries (account);
INSERT INTO entries SELECT g, g % 100, CASE WHEN g > 4000 THEN 'dropped_table' ELSE 'entries' END FROM generate_series(1, 5000) g;
CREATE TABLE orders AS SELECT generate_series(1, 3) AS id, 1 AS account;
ANALYZE entries, orders;
CREATE VIEW lines AS SELECT account, row_number() OVER (PARTITION BY account ORDER BY id) AS line, (SELECT relname FROM pg_class WHERE oid = source::regclass) AS name FROM entries;
SELECT id, (SELECT name FROM lines l WHERE l.account = o.account AND line + 0 >= o.id LIMIT 1) FROM orders o;
-- expected: SELECT 3 [('1', 'entries'), ('2', 'entries'), ('3', 'entries')]
CREATE VIEW plain_lines AS SELECT account, row_number() OVER (PARTITION BY account ORDER BY id) AS line, source::regclass AS name FROM entries;
SELECT id, (SELECT name FROM plain_lines l WHERE l.account = o.account AND line + 0 >= o.id LIMIT 1) FROM orders o;
-- expected: SELECT 3 [('1', 'entries'), ('2', 'entries'), ('3', 'entries')]
