-- The transition tables and foreign key checks of a row that moves to another partition.
CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON UPDATE CASCADE DEFERRABLE) PARTITION BY RANGE (id);
CREATE TABLE low_accounts PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE high_accounts PARTITION OF accounts FOR VALUES FROM (10) TO (20);
INSERT INTO accounts VALUES (1, 1), (2, NULL), (3, 2);
UPDATE accounts SET id = 11 WHERE id = 1;
> ERROR 23503
UPDATE accounts SET id = 12 WHERE id = 2;
BEGIN;
SET CONSTRAINTS ALL DEFERRED;
UPDATE accounts SET id = 11 WHERE id = 1;
COMMIT;
SELECT * FROM accounts ORDER BY id;
> 3|12
> 11|11
> 12|NULL
CREATE TABLE changes (event text, id int);
CREATE FUNCTION record_changes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO changes SELECT TG_OP, id FROM changed_rows; RETURN NULL; END $$;
CREATE TRIGGER record_insertions AFTER INSERT ON accounts REFERENCING NEW TABLE AS changed_rows EXECUTE FUNCTION record_changes();
CREATE TRIGGER record_updates AFTER UPDATE ON accounts REFERENCING NEW TABLE AS changed_rows EXECUTE FUNCTION record_changes();
CREATE TRIGGER record_deletions AFTER DELETE ON accounts REFERENCING OLD TABLE AS changed_rows EXECUTE FUNCTION record_changes();
MERGE INTO accounts USING (VALUES (3)) source (key) ON id = key WHEN MATCHED THEN UPDATE SET id = 13;
TABLE changes;
MERGE INTO accounts USING (VALUES (13)) source (key) ON id = key WHEN MATCHED AND key > 0 THEN UPDATE SET id = 4 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (key);
UPDATE accounts SET id = 14 WHERE id = 4;
SELECT * FROM changes ORDER BY event;
> DELETE|13
> INSERT|4
> UPDATE|14
