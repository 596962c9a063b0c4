-- The plans of common statements.
CREATE TABLE accounts (id bigint PRIMARY KEY, code varchar(20) UNIQUE, balance numeric(18,2) CHECK (balance >= 0), version int, updated_at timestamptz) WITH (row_locking = 'escrow');
CREATE TABLE transfers (id bigint PRIMARY KEY, debit bigint, credit bigint, state text, created_at timestamptz);
CREATE INDEX by_debit ON transfers (debit, created_at);
CREATE INDEX by_credit ON transfers (credit);
CREATE INDEX pending ON transfers (created_at) WHERE state = 'pending';
EXPLAIN UPDATE accounts SET balance = balance - 5, version = version + 1, updated_at = now() WHERE id = 1;
> Update on accounts (commutative)
>  -> Lock Rows
>      -> Index Lookup using accounts_pkey on accounts: id = 1
EXPLAIN INSERT INTO accounts AS a VALUES (1, 'a', 5) ON CONFLICT (id) DO UPDATE SET balance = a.balance + excluded.balance;
> Insert on accounts (commutative)
>  -> Single Row
EXPLAIN UPDATE accounts SET balance = balance * 2 WHERE id = 1;
> Update on accounts
>  -> Lock Rows
>      -> Index Lookup using accounts_pkey on accounts: id = 1
EXPLAIN UPDATE accounts SET balance = balance - 5, version = version + 1 WHERE id = 1 AND version = 3;
> Update on accounts
>  -> Lock Rows: (accounts.version = 3)
>      -> Index Lookup using accounts_pkey on accounts: id = 1
EXPLAIN UPDATE accounts SET balance = 5 + balance WHERE id = 1 AND balance + 5 >= 0;
> Update on accounts (commutative)
>  -> Lock Rows: ((accounts.balance + 5) >= 0)
>      -> Index Lookup using accounts_pkey on accounts: id = 1
EXPLAIN SELECT * FROM accounts WHERE code = 'a';
> Index Lookup using accounts_code_key on accounts: code = 'a'
EXPLAIN SELECT * FROM accounts WHERE code LIKE 'a%';
> Filter: (accounts.code::text ~~ 'a%')
>  -> Index Scan using accounts_code_key on accounts: code LIKE 'a%'
EXPLAIN SELECT * FROM accounts WHERE id IN (2, 1) ORDER BY id FOR UPDATE;
> Lock Rows
>  -> Index Lookup using accounts_pkey on accounts: id = ANY '{2,1}'
EXPLAIN SELECT * FROM transfers WHERE debit = 1 ORDER BY created_at DESC, id DESC LIMIT 10;
> Limit
>  -> Index Scan Backward using by_debit on transfers: debit = 1
EXPLAIN SELECT * FROM transfers WHERE debit = 1 ORDER BY id DESC LIMIT 10;
> Limit
>  -> Top-N Sort by transfers.id DESC
>      -> Index Scan using by_debit on transfers: debit = 1
EXPLAIN SELECT count(*) FROM transfers WHERE debit = 1 AND created_at >= now();
> Aggregate: count()
>  -> Index Only Scan using by_debit on transfers: debit = 1 AND created_at >= now()
EXPLAIN SELECT * FROM transfers WHERE credit = 1 AND id > 7 ORDER BY id LIMIT 10;
> Limit
>  -> Index Scan using by_credit on transfers: credit = 1 AND id > 7
EXPLAIN SELECT * FROM transfers WHERE debit = 1 OR credit = 1;
> Append
>  -> Index Scan using by_debit on transfers: debit = 1
>  -> Filter: (NOT ((transfers.debit = 1) IS TRUE))
>      -> Index Scan using by_credit on transfers: credit = 1
EXPLAIN SELECT max(id) FROM transfers;
> Aggregate: max(transfers.id)
>  -> Limit
>      -> Filter: (NOT (transfers.id IS NULL))
>          -> Table Scan Backward on transfers
EXPLAIN UPDATE transfers SET state = 'sent' WHERE id IN (SELECT id FROM transfers WHERE state = 'pending' ORDER BY created_at LIMIT 5 FOR UPDATE SKIP LOCKED);
> Update on transfers
>  -> Lock Rows
>      -> Join
>          -> Distinct by IN.value
>              -> Limit
>                  -> Lock Rows
>                      -> Filter: (transfers.state = 'pending')
>                          -> Index Scan using pending on transfers
>          -> Index Lookup using transfers_pkey on transfers: id = IN.value
EXPLAIN UPDATE accounts a SET balance = balance + v.amount FROM unnest('{1}'::bigint[], '{2}'::int[]) v(id, amount) WHERE a.id = v.id;
> Update on accounts
>  -> Lock Rows
>      -> Join
>          -> Function Scan: unnest('{1}')
>          -> Index Lookup using accounts_pkey on accounts a: id = v.id
EXPLAIN SELECT a.code FROM accounts a JOIN transfers t ON t.credit = a.id WHERE t.id = 5;
> Join
>  -> Index Lookup using transfers_pkey on transfers t: id = 5
>  -> Index Lookup using accounts_pkey on accounts a: id = t.credit
EXPLAIN SELECT t.id, a.code FROM accounts a JOIN transfers t ON t.credit = a.id ORDER BY t.id DESC LIMIT 5;
> Limit
>  -> Join
>      -> Table Scan Backward on transfers t
>      -> Filter: (t.credit = a.id)
>          -> Adaptive Lookup by a.id
>              -> Table Scan on accounts a
>              -> Index Lookup using accounts_pkey on accounts a: id = t.credit
EXPLAIN SELECT * FROM accounts a LEFT JOIN transfers t ON t.state = a.code;
> Left Join
>  -> Table Scan on accounts a
>  -> Filter: (t.state = a.code::text)
>      -> Hash Lookup by t.state
>          -> Table Scan on transfers t
EXPLAIN WITH totals AS (SELECT debit, count(*) FROM transfers GROUP BY debit) SELECT * FROM totals WHERE debit = 1;
> Aggregate: count() by transfers.debit
>  -> Index Only Scan using by_debit on transfers: debit = 1
EXPLAIN SELECT a.code FROM accounts a LEFT JOIN transfers t ON t.credit = a.id WHERE t.id = 5;
> Join
>  -> Index Lookup using transfers_pkey on transfers t: id = 5
>  -> Index Lookup using accounts_pkey on accounts a: id = t.credit
EXPLAIN SELECT * FROM accounts a JOIN (SELECT debit, count(*) FROM transfers GROUP BY debit) t ON t.debit = a.id WHERE a.id = 1;
> Join
>  -> Index Lookup using accounts_pkey on accounts a: id = 1
>  -> Run Cache
>      -> Aggregate: count() by transfers.debit
>          -> Filter: (transfers.debit = a.id)
>              -> Adaptive Lookup by transfers.debit
>                  -> Table Scan on transfers
>                  -> Index Only Scan using by_debit on transfers: debit = a.id
EXPLAIN SELECT id FROM transfers WHERE id = 1 AND debit IN (SELECT id FROM accounts WHERE balance > 0);
> Join
>  -> Index Lookup using transfers_pkey on transfers: id = 1
>  -> Distinct by IN.value
>      -> Filter: (transfers.debit = accounts.id)
>          -> Adaptive Lookup by accounts.id
>              -> Table Scan on accounts
>              -> Filter: (accounts.balance > 0)
>                  -> Index Lookup using accounts_pkey on accounts: id = transfers.debit
EXPLAIN SELECT id FROM accounts WHERE id IN (SELECT credit FROM transfers WHERE debit = 1);
> Join
>  -> Distinct by IN.value
>      -> Index Scan using by_debit on transfers: debit = 1
>  -> Filter: (accounts.id = IN.value)
>      -> Adaptive Lookup by accounts.id
>          -> Table Scan on accounts
>          -> Index Lookup using accounts_pkey on accounts: id = IN.value
EXPLAIN SELECT id FROM accounts a WHERE EXISTS (SELECT FROM transfers t WHERE t.credit = a.id AND t.id = 1);
> Filter: EXISTS (SubPlan 1)
>  -> Table Scan on accounts a
> SubPlan 1
>  -> Filter: (t.credit = a.id)
>      -> Hash Lookup by t.credit
>          -> Index Lookup using transfers_pkey on transfers t: id = 1
-- Unsupported features are refused.
SELECT sum(balance) OVER (ORDER BY balance RANGE 'Infinity' PRECEDING) FROM accounts;
> ERROR 0A000
SELECT sum(balance) OVER (ROWS random() PRECEDING) FROM accounts;
> ERROR 0A000
SELECT 1 FROM accounts GROUP BY DISTINCT ROLLUP (id);
> ERROR 0A000
SELECT 1 FROM accounts TABLESAMPLE SYSTEM (1);
> ERROR 0A000
SELECT id FROM accounts ORDER BY id FETCH FIRST 1 ROW WITH TIES;
> ERROR 0A000
SELECT 1 EXCEPT ALL SELECT 2;
> ERROR 0A000
SELECT code COLLATE "en_US" FROM accounts;
> ERROR 0A000
EXPLAIN (FORMAT XML) SELECT 1;
> ERROR 0A000
CREATE TABLE jobs (id int PRIMARY KEY, is_done bool, priority int, due timestamp);
CREATE INDEX by_priority ON jobs (is_done, priority DESC);
CREATE INDEX by_due ON jobs (due);
EXPLAIN DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED);
> Delete on jobs
>  -> Lock Rows
>      -> Index Lookup using jobs_pkey on jobs: id = (SubPlan 1)
> SubPlan 1
>  -> Limit
>      -> Lock Rows
>          -> Table Scan on jobs
EXPLAIN SELECT * FROM jobs WHERE NOT is_done ORDER BY priority DESC, id DESC LIMIT 2;
> Limit
>  -> Incremental Sort by jobs.priority DESC, jobs.id DESC
>      -> Index Scan using by_priority on jobs: is_done = false
EXPLAIN SELECT * FROM jobs WHERE due > now();
> Filter: (jobs.due::timestamp with time zone > now())
>  -> Index Scan using by_due on jobs: due >= now()
