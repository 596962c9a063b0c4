CREATE ROLE posters;
CREATE USER teller PASSWORD 'teller' IN ROLE posters;
CREATE USER auditor PASSWORD 'auditor';
CREATE ROLE teller;
> ERROR 42710
GRANT teller TO posters;
> ERROR 0LP01
CREATE TABLE accounts (id int PRIMARY KEY);
CREATE TABLE ledger (id int GENERATED ALWAYS AS IDENTITY, account int REFERENCES accounts, amount int);
CREATE TABLE notes (id serial, note text);
INSERT INTO accounts VALUES (1);
GRANT INSERT ON ledger, notes TO posters;
GRANT USAGE ON ledger TO posters;
> ERROR 0LP01
GRANT SELECT ON ALL TABLES IN SCHEMA public TO auditor;

-- The ledger is append-only for the teller.
@a teller
PREPARE post AS INSERT INTO ledger (account, amount) VALUES (1, $1);
EXECUTE post (5);
INSERT INTO ledger (account, amount) VALUES (1, 6) RETURNING id;
> ERROR 42501
UPDATE ledger SET amount = 0;
> ERROR 42501
DELETE FROM ledger;
> ERROR 42501
TRUNCATE ledger;
> ERROR 42501
DROP TABLE ledger;
> ERROR 42501
ALTER TABLE ledger DROP amount;
> ERROR 42501
CREATE INDEX ON ledger (amount);
> ERROR 42501
COPY ledger TO STDOUT;
> ERROR 42501
SELECT setval('ledger_id_seq', 1);
> ERROR 42501
INSERT INTO notes (note) VALUES ('a');
> ERROR 42501
CREATE TABLE own (id int);
> ERROR 42501
CREATE ROLE other;
> ERROR 42501
ALTER ROLE teller SUPERUSER;
> ERROR 42501
ALTER ROLE auditor PASSWORD 'x';
> ERROR 42501
ALTER ROLE teller PASSWORD 'teller';
BEGIN;
EXECUTE post (7);
PREPARE TRANSACTION 'teller-1';
@b auditor
SELECT current_user, sum(amount) FROM ledger;
> auditor|5
SELECT * FROM ledger FOR UPDATE;
> ERROR 42501
COPY ledger FROM STDIN;
> ERROR 42501
COMMIT PREPARED 'teller-1';
> ERROR 42501
@a teller
COMMIT PREPARED 'teller-1';

-- Changes reach open sessions and their prepared statements.
@
GRANT USAGE ON SEQUENCE notes_id_seq TO PUBLIC;
GRANT CREATE ON SCHEMA public TO teller;
@a teller
INSERT INTO notes (note) VALUES ('a');
CREATE TABLE own (id int);
CREATE TABLE child (id int REFERENCES accounts);
> ERROR 42501
REVOKE DELETE ON own FROM teller;
DELETE FROM own;
> ERROR 42501
@
REVOKE posters FROM teller;
@a teller
EXECUTE post (8);
> ERROR 42501
@
DROP ROLE posters;
> ERROR 2BP01
REVOKE ALL ON ledger, notes FROM posters;
DROP ROLE IF EXISTS posters, missing;
ALTER TABLE own OWNER TO auditor;
@b auditor
DROP TABLE own;
