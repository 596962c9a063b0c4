CREATE TABLE queues (name text PRIMARY KEY);
INSERT INTO queues VALUES ('a'), ('d');
CREATE TABLE jobs (queue text, id int, UNIQUE (queue, id)) PARTITION BY LIST (queue);
CREATE TABLE jobs_outer PARTITION OF jobs FOR VALUES IN ('d', 'a', NULL, 'e');
CREATE TABLE jobs_inner (LIKE jobs);
ALTER TABLE jobs_inner ADD FOREIGN KEY (queue) REFERENCES queues ON DELETE CASCADE;
ALTER TABLE jobs ATTACH PARTITION jobs_inner FOR VALUES IN ('b', 'c');
!CREATE TABLE overlapping PARTITION OF jobs FOR VALUES IN (NULL);
!CREATE TABLE overlapping PARTITION OF jobs FOR VALUES IN ('z', 'c');
!CREATE TABLE ranged PARTITION OF jobs FOR VALUES FROM ('x') TO ('y');
!INSERT INTO jobs VALUES ('aa', 1);
!INSERT INTO jobs VALUES ('b', 1);
INSERT INTO jobs VALUES ('a', 1), ('e', 2), (NULL, 3), ('d', 4);
!UPDATE jobs SET queue = 'b' WHERE id = 1;
INSERT INTO queues VALUES ('b');
UPDATE jobs SET queue = 'b' WHERE id = 4;
SELECT tableoid::regclass::text, * FROM jobs ORDER BY queue, id;
SELECT * FROM jobs WHERE queue IN ('a', 'b', 'e') ORDER BY queue DESC, id DESC;
SELECT * FROM jobs WHERE queue IS NULL;
SELECT * FROM jobs WHERE queue > 'a';
DELETE FROM queues WHERE name = 'b';
TABLE jobs;
SELECT pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relname LIKE 'jobs%';
ALTER TABLE jobs DETACH PARTITION jobs_outer CONCURRENTLY;
!INSERT INTO jobs_outer VALUES ('b', 9);

-- Each type has PostgreSQL's hash.
CREATE FUNCTION count_by_partition(type_name text, value text) RETURNS TABLE (name text, total bigint)
LANGUAGE plpgsql AS $$BEGIN
  EXECUTE format('CREATE TABLE hashed (key %s, n int) PARTITION BY HASH (key)', type_name);
  CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 2, REMAINDER 0);
  CREATE TABLE hashed_1 PARTITION OF hashed FOR VALUES WITH (MODULUS 6, REMAINDER 1);
  CREATE TABLE hashed_3 PARTITION OF hashed FOR VALUES WITH (MODULUS 6, REMAINDER 3);
  CREATE TABLE hashed_5 PARTITION OF hashed FOR VALUES WITH (MODULUS 6, REMAINDER 5);
  EXECUTE format('INSERT INTO hashed SELECT (%s)::%s, n FROM generate_series(-20, 40) AS n', value, type_name);
  RETURN QUERY EXECUTE 'SELECT tableoid::regclass::text, sum((SELECT n FROM hashed WHERE key = h.key) + n)
                        FROM hashed AS h GROUP BY 1';
  DROP TABLE hashed;
END$$;
SELECT type_name, result.* FROM (VALUES ('int2', 'n'), ('int', 'nullif(n, 0)'), ('int8', 'n * 9876543210'),
    ('varchar', 'n'), ('uuid', 'md5(n::text)'), ('bytea', 'n::text'), ('date', $$date '2000-01-01' + n$$),
    ('timestamptz', 'to_timestamp(n * 1e8)')) AS types (type_name, value),
  count_by_partition(type_name, value) AS result;
CREATE TABLE hashed (key int) PARTITION BY HASH (key);
CREATE TABLE hashed_0 PARTITION OF hashed FOR VALUES WITH (MODULUS 4, REMAINDER 0);
!CREATE TABLE invalid PARTITION OF hashed FOR VALUES WITH (MODULUS 6, REMAINDER 1);
!CREATE TABLE invalid PARTITION OF hashed FOR VALUES WITH (MODULUS 8, REMAINDER 4);
!CREATE TABLE invalid PARTITION OF hashed FOR VALUES WITH (MODULUS 0, REMAINDER 0);
!CREATE TABLE invalid PARTITION OF hashed DEFAULT;
