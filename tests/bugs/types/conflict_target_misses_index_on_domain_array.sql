-- analyzer/user_type_coercion.cc UnifyPolymorphicArguments applies the domain to the statement's literal, but not to that of the index.
CREATE DOMAIN currency AS varchar(3);
CREATE TABLE wallets (id int, currencies currency[]);
CREATE UNIQUE INDEX ON wallets (id) WHERE currencies @> '{EUR}';
INSERT INTO wallets VALUES (1, '{EUR}'), (1, '{EUR}') ON CONFLICT (id) WHERE currencies @> '{EUR}' DO NOTHING;
-- expected: INSERT 0 1
-- actual: ERROR 42P10
CREATE UNIQUE INDEX ON wallets (array_remove(currencies, 'USD'));
INSERT INTO wallets VALUES (2, '{GBP}'), (3, '{GBP,USD}') ON CONFLICT (array_remove(currencies, 'USD')) DO NOTHING;
-- expected: INSERT 0 1
-- actual: ERROR 42P10
