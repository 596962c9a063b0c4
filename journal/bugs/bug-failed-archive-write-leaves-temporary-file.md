# Each failed archive write left a temporary file

- **Found by:** an independent model tester (operator).
- **Symptom:** A full repository volume collected `.entries.tmp` files, which stayed after archiving had resumed.
- **Cause:** The name includes the last index, so a retry with more entries did not replace the file of the previous attempt.
- **Fix:** `EntryFiles::AddFile` removes the file after a failure. That of a crash stays until `repository expire` removes its subdirectory.
- **Cost:** None.
- **Test:** `EntryFilesTest.FailedWriteLeavesNoTemporaryFile`.
