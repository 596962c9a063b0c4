# Views ignored privileges on columns

- **Found by:** a model that read the manual and the journal.
- **Symptom:** 42501 for a view whose owner has `SELECT` on only the columns that it uses, and for a write through a view by a role that has privileges on only the used columns of that view.
- **Cause:** `RecordAccess` checked the owner's privileges on the table before the used columns were known. `RequirePrivileges` required every column of a written view.
- **Fix:** `ExpandView` checks the owner's columns after the analysis of the view's query. Every other reader of a stored definition still needs the privilege on the table. A write records the columns that it uses of the named view.
- **What remains:** The table below a written view, and a view under `ON CONFLICT`, need the privilege on every column. Two columns of a view that show one column of the table need the same privileges.
- **Cost:** None without column privileges.
- **Test:** `access/view_ignores_column_privileges`, whose control runs on PostgreSQL.
- **Further open cases:** An independent model tester (SQL) found 42501 for a materialized view, a policy's subquery below a view, a written view's subquery, and a write that reads a granted computed column. Only `ExpandView` collects `owner_rows`, and the inputs of a computed column count as reads. No fix was tried: there was no time to test a wider privilege. `access/sufficient_privileges_are_refused` has them.
