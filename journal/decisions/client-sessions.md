# Testing frameworks

## Problem

Rails and Sequelize could not connect, and Django kept a constraint without an error. Tests with written assertions find only the
failures that their author expects.

## Decision

A session prints everything that its framework reads back (schema dumps, reflected constraints, error classes), and the test compares that
output with PostgreSQL's. It found what assertions would have missed:

| Client | Finding |
|---|---|
| Liquibase | Ignored the 0A000 of `pg_identify_object`, and wrote its changelog in another order |
| Drizzle | Needs `identity_start` |
| SQLAlchemy 2 | Needs `pg_collation_is_visible` |
| Sequelize | Finds the comments of columns through `pg_statio_all_tables` |
| pgJDBC | Sends the result of `{? = call f(?)}` as a parameter of type `void`, which the server must drop |
| pg_restore | A dump of TallyDB granted a privilege on `pg_catalog`, because `pg_init_privs` was empty, and so did not load into TallyDB |

## COPY input

Of 72 differently formatted copies of a small CSV file, 32 loaded as the original did, 32 were rejected with their line, and 6 kept a value as typed or
followed a deliberate change. A space after the separator became part of the text, and a line of only commas a row of NULLs. CSV defines
both, and PostgreSQL does the same, so they stay. Day-first dates now load with `DateStyle = DMY`, and the error's hint says so.
