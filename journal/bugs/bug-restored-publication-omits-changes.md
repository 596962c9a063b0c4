# A stream omitted the writes between `DROP PUBLICATION` and `CREATE PUBLICATION`

**Found by** an independent model tester (publishing). Release 0.4.0 has it too.

**Symptom.** A transaction dropped a publication, wrote rows and created the publication again. The consumer received only the later writes of that transaction, without an error. PostgreSQL 15 fails with 42704.

**Cause.** Those writes were not listed, and the sender compared only the names before and after the whole commit. Listing them does not suffice: the encoder uses the definitions at each change, found no publication and skipped the change. So a publication that was renamed and renamed back lost changes in the same way.

**Fix.** A write is also listed if the committed catalog publishes its table. The encoder fails with 42704 at a change of a member of a requested publication that the transaction has removed. Changes of other tables pass, as does a recreation without such a change.

Sending the changes under the old publication was rejected: a migration drops the publication in order to change the columns of its row filter or column list, which then no longer fit the rows. Failing whenever the publication's id changes would stop streams that lack nothing, and would miss the renaming.

**Cost.** One more search of the publications for each statement that writes an unpublished table; not measured.

**Tests.** `publishing/recreated_publication_omits_writes_of_its_transaction`, and `restored_publication_omits_changes` with 24 combinations of removal, change and commit.
