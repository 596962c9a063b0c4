-- analyzer/statement_builder.cc Coerce gives the parameter the base type without its modifier, and then casts it. PostgreSQL
-- gives it the domain. The same happens with Parse and Bind.
CREATE DOMAIN currency_code AS varchar(3);
CREATE TABLE wallets (currency currency_code);
PREPARE add_wallet AS INSERT INTO wallets VALUES ($1::currency_code) RETURNING currency;
EXECUTE add_wallet('USDT');
-- expected: ERROR 22001
-- actual: INSERT 0 1 [('USD',)]
