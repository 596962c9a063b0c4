-- A serializable transaction that writes nothing must never fail. Transaction::HasWrites (transaction/transaction.cc) is true once
-- the transaction has an id, so SequenceTransaction validates its reads although its write set is empty. SequencePrepare has that test.
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0);
BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY;
SELECT balance, txid_current() > 0 FROM accounts;
/* session 2 */ BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE accounts SET balance = 1; COMMIT;
COMMIT;
-- expected: COMMIT
-- actual: ERROR 40001
