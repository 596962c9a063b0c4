# Schemas, user-defined types and dependencies

**Problem.** Existing ledgers need schemas, views, enums, domains and composite types. Their definitions must survive renames, and the
log must stay readable without the catalog. These options were compared by their behavior, so they have no rates.

| Question | Chosen | Rejected |
|---|---|---|
| How does a plan depend on `search_path`? | A `Catalog` carries its resolved path and shares its contents. A plan is still valid exactly while its catalog pointer is the session's | A second cache key, which each plan cache would have had to compare |
| How is an expression stored? | SQL text in which each name of an object is `pg_oid."N"` | A serialized tree, which would freeze the analyzer's structures. Plain names, which every rename would have to rewrite |
| How does a view survive a change of columns? | It stores the column names of each source at creation | Rewriting its text, in which `*` and `NATURAL JOIN` change meaning |
| Where are dependencies? | Derived from the definitions when DDL needs them | Stored rows, which can disagree with the definitions, and which release 0.1.0 never wrote |
| What is an enum value? | Its sort key and its label, so keys sort and `log dump` prints it without the catalog. `RENAME VALUE` therefore rewrites rows | An OID, as in PostgreSQL |
| What does `Type` hold? | A shared descriptor, which the catalog rebuilds when a definition changes | A raw pointer, which a cursor or variable can outlive. Interning, which never frees one |

**Wrong guess.** Comparing single statements with PostgreSQL seemed enough for schemas. The first `pg_dump` showed that `COPY schema.table TO`
still read the table of that name in `public`. The round trip is now a test.
