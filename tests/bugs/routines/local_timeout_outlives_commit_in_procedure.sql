-- TransactionBlock::FinishWrites (session/transaction_block.cc) calls StartTimeout with the SET LOCAL value of the transaction that ends, and that
-- deadline then applies to the rest of the call. Likewise, SET LOCAL statement_timeout = 0 before a COMMIT removes the session's timeout.
DO $$ BEGIN SET LOCAL statement_timeout = '100ms'; COMMIT; PERFORM pg_sleep(0.3); END $$;
-- expected: DO
-- actual: ERROR 57014
