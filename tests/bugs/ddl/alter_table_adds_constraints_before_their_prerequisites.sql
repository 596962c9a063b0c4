-- ddl/alter_table.cc (ApplyCommand, GetCommandStep) adds constraints in the written order, and with their column.
CREATE TABLE accounts (code int, parent_code int);
ALTER TABLE accounts ADD FOREIGN KEY (parent_code) REFERENCES accounts (code), ADD UNIQUE (code);
-- expected: ALTER TABLE
-- actual: ERROR 42830
ALTER TABLE accounts ADD minimum int CHECK (minimum < maximum), ADD maximum int;
-- expected: ALTER TABLE
-- actual: ERROR 42703
