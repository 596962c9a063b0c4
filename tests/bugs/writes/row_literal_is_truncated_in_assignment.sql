-- The literal becomes a parameter, for which analyzer/user_type_coercion.cc:104 uses an explicit cast in every context.
CREATE TYPE wallet_profile AS (currencies varchar(3)[]);
CREATE TABLE wallets (profile wallet_profile);
INSERT INTO wallets VALUES (ROW('{USDT}')) RETURNING profile;
-- expected: ERROR 22001
-- actual: INSERT 0 1 [('({USD})',)]
