CREATE TABLE source (dropped int, id int GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5) PRIMARY KEY,
  code char(3) NOT NULL UNIQUE, amount numeric(6, 2) DEFAULT 1 CHECK (amount > 0), note text);
ALTER TABLE source DROP dropped;
CREATE INDEX ON source (note text_pattern_ops) INCLUDE (amount) WHERE note IS NOT NULL;
INSERT INTO source (code) VALUES ('a'), ('b');
COMMENT ON TABLE source IS 'it''s the source';
COMMENT ON COLUMN public.source.code IS 'currency';
COMMENT ON INDEX source_pkey IS 'removed';
COMMENT ON INDEX source_pkey IS NULL;
COMMENT ON SEQUENCE source_id_seq IS 'numbers';
COMMENT ON COLUMN source.missing IS 'x';
> ERROR 42703
SELECT obj_description('source'::regclass, 'pg_class'), col_description('source'::regclass, 3), col_description('source'::regclass, 9);
> it's the source|currency|NULL
SELECT objoid::regclass::text, objsubid FROM pg_description WHERE objoid >= 16384 ORDER BY 1, 2;
> source|0
> source|3
> source_id_seq|0

-- LIKE.
CREATE TABLE bare (LIKE source);
INSERT INTO bare (id, code) VALUES (1, 'a'), (1, 'a') RETURNING amount;
> NULL
> NULL
CREATE TABLE whole (first int, LIKE source INCLUDING ALL);
INSERT INTO whole (code) VALUES ('a'), ('b') RETURNING *;
> NULL|10|a  |1.00|NULL
> NULL|15|b  |1.00|NULL
INSERT INTO whole (code) VALUES ('a');
> ERROR 23505
INSERT INTO whole (code, amount) VALUES ('c', 0);
> ERROR 23514
SELECT indexrelid::regclass::text FROM pg_index WHERE indrelid = 'whole'::regclass ORDER BY 1;
> whole_code_key
> whole_note_amount_idx
> whole_pkey
CREATE TABLE bad (id int, LIKE source);
> ERROR 42701
CREATE TABLE bad (LIKE bad);
> ERROR 42P01

-- An included column is part of the index but not of its key.
CREATE UNIQUE INDEX covering ON whole (first) INCLUDE (note);
SELECT pg_get_indexdef('covering'::regclass);
> CREATE UNIQUE INDEX covering ON public.whole USING btree (first) INCLUDE (note)
UPDATE whole SET first = 1, note = code;
> ERROR 23505
ALTER TABLE whole DROP note;
UPDATE whole SET first = 1;

-- CREATE TABLE AS.
CREATE TABLE result ("Key") AS SELECT id, code, coalesce(code, 'long') AS padded, amount, 'x' AS literal, 1 + 1, ARRAY[id] FROM source;
= SELECT 2
SELECT * FROM result ORDER BY "Key";
> 10|a  |a  |1.00|x|2|{10}
> 15|b  |b  |1.00|x|2|{15}
INSERT INTO result (amount) VALUES (1.239) RETURNING amount;
> 1.24
CREATE TABLE IF NOT EXISTS result AS SELECT 1;
= CREATE TABLE AS
CREATE TABLE empty AS SELECT * FROM source WITH NO DATA;
SELECT count(*) FROM empty;
> 0
CREATE TABLE bad AS SELECT 1 / (id - 15) FROM source;
> ERROR 22012
CREATE TABLE bad AS SELECT id, id FROM source;
> ERROR 42701
CHECKPOINT;
