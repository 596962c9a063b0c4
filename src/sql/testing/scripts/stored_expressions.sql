@main
-- A literal keeps its type through a change of its column's type.
CREATE TABLE fees (id int, code int DEFAULT '007', tier int CHECK (tier < '20'), since timestamp DEFAULT '2020-01-01');
ALTER TABLE fees ALTER code TYPE text, ALTER since TYPE timestamptz USING since AT TIME ZONE 'UTC';
INSERT INTO fees (id, tier) VALUES (1, 2) RETURNING code, since;
> 7|2020-01-01 00:00:00+00
ALTER TABLE fees ALTER tier TYPE text;
> ERROR 42883
ALTER TABLE fees ALTER id TYPE bigint USING another_table.id;
> ERROR 42P01
ALTER TABLE fees ALTER id TYPE bigint USING id * 100 + tier, DROP tier;
SELECT id FROM fees;
> 102
ALTER TABLE fees ADD xmin int;
> ERROR 42701

-- A regclass constant refers to its object, not to its name.
CREATE TABLE journals (id serial PRIMARY KEY);
CREATE TABLE postings (journal_id int DEFAULT currval('journals_id_seq'), source regclass DEFAULT 'journals');
ALTER TABLE journals RENAME TO old_journals;
ALTER SEQUENCE journals_id_seq RENAME TO old_journals_id_seq;
CREATE TABLE journals (id serial);
SELECT setval('journals_id_seq', 500);
> 500
INSERT INTO old_journals DEFAULT VALUES;
INSERT INTO postings DEFAULT VALUES RETURNING *;
> 1|old_journals
DROP TABLE old_journals;
> ERROR 2BP01
CREATE TABLE invoices (id int DEFAULT nextval('missing'));
> ERROR 42P01

-- Identity commands change only the identity sequence.
ALTER TABLE journals ALTER id DROP DEFAULT;
ALTER TABLE journals ALTER id ADD GENERATED ALWAYS AS IDENTITY (START 1000);
ALTER TABLE journals ALTER id RESTART;
DROP SEQUENCE journals_id_seq1 CASCADE;
> ERROR 2BP01
ALTER TABLE journals ALTER id DROP IDENTITY;
BEGIN;
ALTER SEQUENCE journals_id_seq OWNED BY fees.id;
SELECT nextval('journals_id_seq');
> 501
ROLLBACK;
SELECT nextval('journals_id_seq');
> 502

-- Only equal keys of one statement share an index.
CREATE INDEX ON fees (code);
CREATE TABLE new_fees (LIKE fees INCLUDING ALL, UNIQUE (code), reference int UNIQUE, CONSTRAINT named UNIQUE (reference));
ALTER TABLE new_fees DROP CONSTRAINT named;
INSERT INTO new_fees (code, reference) VALUES ('a', 1), ('b', 1);
REINDEX TABLE new_fees;
REINDEX INDEX CONCURRENTLY new_fees_code_key;
ALTER INDEX new_fees_code_key SET (fillfactor = 80);
INSERT INTO new_fees (code) VALUES ('a');
> ERROR 23505

-- A snapshot does not read an index that is newer than it.
BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY;
SELECT 1;
> 1
@other
CREATE INDEX ON new_fees (reference);
@main
SELECT count(*) FROM new_fees WHERE reference = 1;
> 2
COMMIT;
-- A literal in a row constructor is bound with the type of its field.
CREATE TYPE offer_kind AS ENUM ('trial');
CREATE DOMAIN offer_code AS varchar(3) CHECK (VALUE <> '');
CREATE TYPE offer_terms AS (first_day date, kind offer_kind, code offer_code, note char(2), days int[]);
SET DateStyle = 'ISO, DMY';
CREATE TABLE offers (terms offer_terms[] DEFAULT ARRAY[ROW('01/02/2020', 'trial', 'abc', 'xy', '{1}')::offer_terms]);
CREATE VIEW first_offer AS SELECT ROW('01/02/2020', NULL, 'abc', 'xy', '{1}')::offer_terms AS terms, ROW('a') IS NULL AS is_empty;
SET DateStyle = 'ISO, MDY';
INSERT INTO offers DEFAULT VALUES RETURNING terms[1];
> (2020-02-01,trial,abc,xy,{1})
TABLE first_offer;
> (2020-02-01,,abc,xy,{1})|f
