-- An OR of more than 128 keys is one scan. Each statement is compared with the same one on a table without indexes.
CREATE TABLE plain AS SELECT i / 60 AS a, (i / 6 % 10)::text AS b, (i % 6)::numeric AS c, nullif(i % 7, 0)::bigint AS d FROM generate_series(0, 1199) i;
CREATE TABLE keyed (a int, b text, c numeric, d bigint, PRIMARY KEY (a, b, c));
CREATE INDEX ON keyed (d DESC, a);
CREATE TABLE parted (a int, b text, c numeric, d bigint, PRIMARY KEY (a, b, c)) PARTITION BY RANGE (a);
CREATE TABLE parted_low PARTITION OF parted FOR VALUES FROM (0) TO (7);
CREATE TABLE parted_high PARTITION OF parted DEFAULT;
INSERT INTO keyed TABLE plain;
INSERT INTO parted TABLE plain;
-- The values repeat, and include NULL, absent keys, other scales and an integer outside the range of its column.
CREATE TABLE keys AS SELECT CASE WHEN i = 9 THEN 'NULL' WHEN i = 10 THEN '5000000000' ELSE (i * 7 % 23)::text END AS a,
  CASE WHEN i = 20 THEN 'NULL' WHEN i = 21 THEN '$2' ELSE quote_literal(i * 3 % 11) END AS b,
  CASE WHEN i = 30 THEN '$1' ELSE i % 5 || repeat('.0', i % 2) END AS c, (i % 4)::text AS d FROM generate_series(1, 200) i, generate_series(1, 2);
CREATE FUNCTION make_condition(operand text) RETURNS text LANGUAGE sql AS $$ SELECT '(' || string_agg(format(operand, a, b, c, d), ' OR ') || ')' FROM keys $$;
CREATE TABLE conditions AS SELECT make_condition(operand) || filter AS condition FROM (VALUES
  ('(a, b, c) = (%1$s, %2$s, %3$s)', ''),
  ('(b, a) = (%2$s, %1$s)', ''),
  ('(a, b) = (%1$s, %2$s)', ' AND c > 2'),
  ('(a, b) = (%1$s, %2$s)', ' AND c = 2'),
  ('(a, c) = (%1$s, %3$s)', ' AND b = ''3'''),
  ('(b, c) = (%2$s, %3$s)', ' AND a = 3'),
  ('(b, c) = (%2$s, %3$s)', ' AND a IN (3, 9)'),
  ('(a, c) = (%1$s, %3$s)', ''),
  ('(d, a) = (%4$s, %1$s)', ''),
  ('(d, a, b) = (%4$s, %1$s, %2$s)', ''),
  ('a = %1$s AND b = %2$s AND c < %3$s', ''),
  ('a = %1$s AND a = %4$s', ''),
  ('a = %1$s AND b = %2$s OR d = %4$s AND c = 1', '')) AS cases (operand, filter);
CREATE FUNCTION select_rows(table_name text, condition text, sort_keys text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text;
BEGIN
  EXECUTE format('SELECT string_agg(r::text, '''') FROM (SELECT * FROM %s WHERE %s ORDER BY %s) r', table_name, condition, sort_keys)
    INTO result USING NULL::numeric, '4'::text;
  RETURN result;
END $$;
SELECT count(*), count(*) FILTER (WHERE select_rows(table_name, condition, sort_keys) = select_rows('plain', condition, sort_keys))
  FROM conditions, unnest('{keyed,parted}'::text[]) table_name, unnest(ARRAY['a, b, c', 'a DESC, b DESC, c DESC', 'd DESC, a, b, c']) sort_keys;
> 78|78
DO $$ BEGIN
  EXECUTE 'UPDATE keyed SET a = a + 100 WHERE ' || make_condition('(a, b, c) = (%1$s, %2$s, %3$s)') USING 1, '4'::text;
  EXECUTE 'UPDATE plain SET a = a + 100 WHERE ' || make_condition('(a, b, c) = (%1$s, %2$s, %3$s)') USING 1, '4'::text;
END $$;
SELECT count(*), max(a) > 100 FROM (TABLE keyed INTERSECT TABLE plain) r;
> 1200|t
