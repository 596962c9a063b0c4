CREATE TYPE job_state AS ENUM ('available', 'running', 'done');
CREATE TABLE jobs (id int NOT NULL, name text, state job_state DEFAULT job_state('available'), body jsonb);
CREATE INDEX ON jobs USING hash (name);
CREATE INDEX ON jobs USING brin (id) WITH (pages_per_range = 32);
CREATE INDEX ON jobs USING gin (body jsonb_ops);
CREATE INDEX ON jobs (name text_pattern_ops, id int4_ops);
!CREATE INDEX ON jobs USING gin (name);
!CREATE INDEX ON jobs USING gin (name gin_trgm_ops);
!CREATE INDEX ON jobs USING gin (name jsonb_path_ops);
!CREATE UNIQUE INDEX ON jobs USING gin (body);
!CREATE INDEX ON jobs USING hash (id, name);
!CREATE INDEX ON jobs (id) WITH (fastupdate = off);
!ALTER TABLE jobs ALTER body TYPE text;
SELECT indexdef FROM pg_indexes WHERE tablename = 'jobs';

-- Functions in an index.
CREATE FUNCTION is_open(state job_state) RETURNS bool LANGUAGE sql IMMUTABLE AS $$SELECT state <> 'done'$$;
CREATE FUNCTION fold_name(name text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN lower(name); END$$;
CREATE FUNCTION read_name(name text) RETURNS text LANGUAGE sql STABLE AS 'SELECT name || now()';
INSERT INTO jobs VALUES (1, 'Pay'), (2, 'Refund');
!CREATE INDEX ON jobs (read_name(name));
CREATE UNIQUE INDEX open_names ON jobs (fold_name(name)) WHERE is_open(state);
!INSERT INTO jobs VALUES (3, 'PAY');
INSERT INTO jobs VALUES (3, 'PAY'), (4, 'Hold') ON CONFLICT (fold_name(name)) WHERE is_open(state)
    DO UPDATE SET name = excluded.name RETURNING id, name, xmax = 0, jobs.xmax::text::int > 0;
UPDATE jobs SET state = 'done' WHERE fold_name(name) = 'pay' AND is_open(state);
INSERT INTO jobs VALUES (3, 'pay') RETURNING xmax <> 0;
SELECT id FROM jobs WHERE fold_name(name) = 'pay' AND is_open(state);
!DROP FUNCTION is_open;
CREATE OR REPLACE FUNCTION fold_name(name text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper(name)';
DELETE FROM jobs WHERE id = 2;
SELECT id FROM jobs WHERE is_open(state);

CREATE UNIQUE INDEX job_ids ON jobs (id);
ALTER TABLE jobs ADD CONSTRAINT jobs_key PRIMARY KEY USING INDEX job_ids;
!INSERT INTO jobs VALUES (1);
!ALTER TABLE jobs ADD PRIMARY KEY (name);
!ALTER TABLE jobs REPLICA IDENTITY USING INDEX jobs_name_idx;
ALTER TABLE jobs SET UNLOGGED, REPLICA IDENTITY USING INDEX jobs_key, ALTER name SET STATISTICS 500;
SELECT relpersistence, relreplident FROM pg_class WHERE oid = 'jobs'::regclass;
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'jobs'::regclass;
SELECT id, name FROM jobs;
