-- flags: open
CREATE TABLE accounts (id int);
BEGIN;
CREATE INDEX ON accounts (id);
/* session 2 */ SET lock_timeout = '200ms';
/* session 2 */ GRANT SELECT ON accounts TO PUBLIC;
