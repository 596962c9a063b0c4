-- An UPDATE moves a row to another partition, where a BEFORE INSERT trigger changes an input of a generated column. The stored value
-- is not computed again, and its CHECK passes on that value. MoveRow (sql/executor/writes/modify.cc) checks the row as an updated one, and
-- CompleteAndCheckRow then computes only the generated columns whose inputs the statement assigns.
CREATE TABLE payments (id int, status text, amount int, fee int, net int GENERATED ALWAYS AS (amount - fee) STORED CHECK (net >= 0)) PARTITION BY LIST (status);
CREATE TABLE pending_payments PARTITION OF payments FOR VALUES IN ('pending');
CREATE TABLE settled_payments PARTITION OF payments FOR VALUES IN ('settled');
CREATE FUNCTION set_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fee := CASE NEW.status WHEN 'settled' THEN 3 ELSE 0 END; RETURN NEW; END $$;
CREATE TRIGGER set_fee BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION set_fee();
-- Row 3 is the control: the same trigger without a move.
INSERT INTO payments VALUES (1, 'pending', 100), (2, 'pending', 2), (3, 'settled', 100) RETURNING id, net;
-- expected: INSERT 0 3 [('1', '100'), ('2', '2'), ('3', '97')]
UPDATE payments SET status = 'settled' WHERE status = 'pending' AND id = 1;
SELECT amount, fee, net FROM payments WHERE id = 1;
-- expected: SELECT 1 [('100', '3', '97')]
-- actual: SELECT 1 [('100', '3', '100')]
UPDATE payments SET status = 'settled' WHERE status = 'pending' AND id = 2;
-- expected: ERROR 23514
-- actual: UPDATE 1
