-- A row that MERGE moves to another partition is in the transition tables of UPDATE. PostgreSQL omits it.
CREATE TABLE accounts (id int PRIMARY KEY, parent_id int REFERENCES accounts ON UPDATE CASCADE DEFERRABLE) PARTITION BY RANGE (id);
CREATE TABLE low_accounts PARTITION OF accounts FOR VALUES FROM (0) TO (10);
CREATE TABLE high_accounts PARTITION OF accounts FOR VALUES FROM (10) TO (20);
INSERT INTO accounts VALUES (3);
CREATE TABLE changes (event text, id int);
CREATE FUNCTION record_changes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO changes SELECT TG_OP, id FROM changed_rows; RETURN NULL; END $$;
CREATE TRIGGER record_insertions AFTER INSERT ON accounts REFERENCING NEW TABLE AS changed_rows EXECUTE FUNCTION record_changes();
CREATE TRIGGER record_updates AFTER UPDATE ON accounts REFERENCING NEW TABLE AS changed_rows EXECUTE FUNCTION record_changes();
CREATE TRIGGER record_deletions AFTER DELETE ON accounts REFERENCING OLD TABLE AS changed_rows EXECUTE FUNCTION record_changes();
MERGE INTO accounts USING (VALUES (3)) source (key) ON id = key WHEN MATCHED THEN UPDATE SET id = 13;
TABLE changes;
> UPDATE|13
MERGE INTO accounts USING (VALUES (13)) source (key) ON id = key WHEN MATCHED AND key > 0 THEN UPDATE SET id = 4 WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (key);
UPDATE accounts SET id = 14 WHERE id = 4;
SELECT * FROM changes ORDER BY id;
> UPDATE|4
> UPDATE|13
> UPDATE|14
