CREATE TABLE attributes (id int PRIMARY KEY, kind int, value text);
INSERT INTO attributes SELECT g, g % 3, CASE WHEN g % 3 = 2 THEN 'text' ELSE g::text END FROM generate_series(1, 300) g;
CREATE TABLE notes (id int PRIMARY KEY, note text);
CREATE TABLE numeric_kinds (kind int PRIMARY KEY);
INSERT INTO numeric_kinds VALUES (0), (1);
CREATE VIEW numbers AS SELECT id, kind, value::int AS number FROM attributes;
SELECT k.kind, (SELECT sum(number) FROM numbers LEFT JOIN notes USING (id) WHERE numbers.kind = k.kind) FROM numeric_kinds k;
-- expected: SELECT 2 [('0', '15150'), ('1', '14950')]
CREATE SEQUENCE calls;
SELECT nextval('calls'), (SELECT sum(number) FROM numbers WHERE numbers.kind = k.kind AND now() > '2020-01-01') FROM numeric_kinds k;
-- expected: SELECT 2 [('1', '15150'), ('2', '14950')]
SELECT k.kind, (SELECT sum(number) FROM numeric_kinds n LEFT JOIN numbers ON numbers.kind = k.kind WHERE n.kind = 0) FROM numeric_kinds k;
-- expected: SELECT 2 [('0', '15150'), ('1', '14950')]
