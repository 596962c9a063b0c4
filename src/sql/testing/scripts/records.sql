CREATE TABLE accounts (id int PRIMARY KEY, note text, name varchar(5), balance numeric(8, 2));
ALTER TABLE accounts DROP note;
INSERT INTO accounts VALUES (1, 'a b', 10), (2, NULL, NULL);
CREATE TABLE holds (account_id int NOT NULL, amount int);
INSERT INTO holds VALUES (1, NULL);

-- Whole-row references.
SELECT accounts, pg_typeof(accounts)::oid = pg_typeof(NULL::accounts)::oid FROM accounts ORDER BY accounts;
> (1,"a b",10.00)|t
> (2,,)|t
SELECT (a).id, (a.*).name, a IS NOT NULL FROM accounts a ORDER BY 1;
> 1|a b|t
> 2|NULL|f
SELECT (a).* FROM accounts a ORDER BY 1;
> 1|a b|10.00
> 2|NULL|NULL
SELECT ROW(a.*, 7) FROM accounts a ORDER BY 1;
> (1,"a b",10.00,7)
> (2,,,7)
SELECT h, to_json(h) FROM accounts a LEFT JOIN holds h ON account_id = id ORDER BY id;
> (1,)|{"account_id":1,"amount":null}
> NULL|NULL
SELECT h FROM accounts a LEFT JOIN LATERAL (SELECT amount FROM holds WHERE account_id = id) h ON true ORDER BY id;
> ()
> NULL
SELECT h FROM (SELECT amount FROM holds) h RIGHT JOIN accounts ON id = 1 ORDER BY id;
> ()
> NULL
SELECT g FROM generate_series(1, 1) g (number);
> 1

-- Input and conversion.
SELECT '(1,"x""y",2.555)'::accounts, '(,"",)'::accounts, ('(3,\,,4)'::accounts).name;
> (1,"x""y",2.56)|(,"",)|,
SELECT '(1,x)'::accounts;
> ERROR 22P02
SELECT '(1,toolong,1)'::accounts;
> ERROR 22001
SELECT (1.4, 'toolong', '3')::accounts, ROW(NULL, NULL, NULL)::accounts;
> (1,toolo,3.00)|(,,)
SELECT (1, 2)::accounts;
> ERROR 42846
SELECT h::accounts FROM holds h;
> ERROR 42846
SELECT ARRAY[(1, 2)::holds, (3, 4.2)::holds], '{"(5,6)",NULL}'::holds[], (ARRAY[(1, 2)::holds])[1].amount;
> {"(1,2)","(3,4)"}|{"(5,6)",NULL}|2
SELECT * FROM unnest(ARRAY[(1, 2)::holds, NULL]) WITH ORDINALITY;
> 1|2|1
> NULL|NULL|2
SELECT h, h.amount FROM unnest(array_append(ARRAY[(1, 2)::holds], (3, 4)::holds)) h;
> (1,2)|2
> (3,4)|4
SELECT (array_agg(a ORDER BY id DESC))[1].id, (coalesce(NULL, (array_agg(a ORDER BY id))[1])).balance FROM accounts a;
> 2|10.00
INSERT INTO holds VALUES (((2, 3)::holds).*) RETURNING holds;
> (2,3)
SELECT (a).missing FROM accounts a;
> ERROR 42703
SELECT (id).* FROM accounts;
> ERROR 42809

-- JSON.
SELECT row_to_json(a), to_jsonb(a), json_build_object('row', a) FROM accounts a WHERE id = 1;
> {"id":1,"name":"a b","balance":10.00}|{"id": 1, "name": "a b", "balance": 10.00}|{"row" : {"id":1,"name":"a b","balance":10.00}}
SELECT to_json(t) FROM (SELECT a AS account, ARRAY[ROW(1, 'x')] AS pairs FROM accounts a WHERE id = 2) t;
> {"account":{"id":2,"name":null,"balance":null},"pairs":[{"f1":1,"f2":"x"}]}
SELECT replace(json_agg(a ORDER BY id)::text, E'\n', '_'), array_to_json(array_agg(a ORDER BY id)) FROM accounts a;
> [{"id":1,"name":"a b","balance":10.00}, _ {"id":2,"name":null,"balance":null}]|[{"id":1,"name":"a b","balance":10.00},{"id":2,"name":null,"balance":null}]
