# A migration's row filter depends on each session's parser settings

**Found by** an independent model tester (migration). The variant with `array_nulls` came from a search for the same cause.

**Symptom.** A filter had a backslash, and PostgreSQL had `standard_conforming_strings = off`. As the database's default, that let both sides accept writes, and a return omitted them.
In a writer's session it bypassed the fence, and in that of the cleanup script it deleted rows that had not moved.

**Cause.** One session prints the filter, and the other server, the fence's function and the script parse that text, each with its own settings.

**Fix.** The PostgreSQL sessions of `migrate` and of a subscription use a group's values of `standard_conforming_strings`, `array_nulls`, `transform_null_equals` and `quote_all_identifiers`.
`EscapeStringLiterals` rewrites a literal with a backslash as `E'...'`. The fence's function and the script set the two other settings that affect parsing.
`migrate` refuses a default of `array_nulls = off`, with which PostgreSQL's subscription would read a NULL element as a string.

**Rejected.** Setting `standard_conforming_strings` in the script, which would change the bodies of the users' triggers. `backslash_quote` needs nothing, because generated text doubles each quote.

**Cost.** Two more settings for each call of a filtered fence on PostgreSQL. The triggers that the script fires have the default `array_nulls` and `transform_null_equals`.

**Test.** `migration/legacy_string_syntax_changes_row_filter`, `migration/legacy_string_syntax_of_cleanup_deletes_other_rows`, `migration/legacy_string_syntax_of_writer_passes_fence`, `migration/array_nulls_changes_row_filter`.

**Still open.** With that default, `pg_dump` writes the setting into the schema's script, which a group refuses, so `start` needs `--existing-schema`. An independent model tester found this, also in 0.4.0.
No fix was attempted (`migration/legacy_string_syntax_stops_schema_copy`).
