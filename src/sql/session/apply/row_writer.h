#pragma once

#include "sql/executor/internal_statement.h"
#include "sql/session/apply/apply_session.h"
#include "sql/session/apply/row_finder.h"

namespace tallydb::sql {

// Executes the plan of an INSERT, UPDATE or DELETE of one row, without foreign keys and triggers.
// Call every method in ApplySession::RunAsOwner, with the lock of the table.
class RowWriter {
 public:
  // New rows have values for `column_indexes`. Fails if the owner lacks a privilege for `command`.
  // `catalog` contains `table`, and must outlive the writer.
  static Result<std::unique_ptr<RowWriter>> Create(ApplySession& session, const Catalog& catalog,
                                                   CommandKind command, const Table& table,
                                                   std::span<const int> column_indexes);
  RowWriter(ApplySession& session, const Catalog& catalog)
      : session_(session), statement_(catalog) {}

  // `old_row` has the locked row, and is null for an insert. Returns false, and writes nothing, if
  // an update needs the lock in RowLockMode::kUpdate. The weaker lock is then released.
  Result<bool> WriteRow(const RowFinder* old_row, std::span<const Value> values);
  // Call after each WriteRow, outside RunAsOwner. Adds the checks of its deferrable keys to those
  // that the transaction has deferred: the source can have repaired a duplicate before its commit.
  Status DeferKeyChecks();

 private:
  ApplySession& session_;
  InternalStatement statement_;
  uint64_t transaction_number_ = 0;  // In which the execution has begun.
};

}  // namespace tallydb::sql
