#pragma once

// What COPY, DDL and `log dump` need from the executor. The caller holds the table locks.

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/statement.h"

namespace tallydb::sql {

// Inserts rows with every default, constraint and index of their table.
class BulkInserter {
 public:
  // Rows will have values for `column_indexes`; the other columns get their defaults. `catalog`
  // contains `table` and outlives the inserter.
  static Result<std::unique_ptr<BulkInserter>> Create(const Catalog& catalog, const Table& table,
                                                      std::span<const int> column_indexes,
                                                      const ExecutionEnvironment& environment);
  virtual ~BulkInserter() = default;

  // The tables to lock before the first row: `table` and those that its foreign keys reach.
  virtual std::span<const TableUse> GetTables() const = 0;
  // Each value is NULL or has the type and modifier of its column.
  virtual Status InsertRow(std::span<const Value> values) = 0;
  // Checks the foreign keys. Call it once, after the last row.
  virtual Status Finish() = 0;
  // Excludes the rows that a trigger has skipped.
  virtual uint64_t GetRowCount() const = 0;
};

// These read the newest rows, those of the current statement included, at every isolation level.
// `table` is the new definition; it need not be in `catalog` yet.

// Visits each row, with one value for each of table.columns. Stops at the first error of `visit`.
Status VisitTableRows(const Table& table, const ExecutionEnvironment& environment,
                      absl::FunctionRef<Status(std::span<const Value>)> visit);
Status ValidateNotNull(const Table& table, int column_index,
                       const ExecutionEnvironment& environment);
Status ValidateCheck(const Catalog& catalog, const Table& table, const CheckConstraint& check,
                     const ExecutionEnvironment& environment);
Status ValidateForeignKey(const Catalog& catalog, const Table& table, const ForeignKey& foreign_key,
                          const ExecutionEnvironment& environment);
// Copies the rows of `old_table` into the empty keyspaces of `new_table`, and checks its NOT NULL,
// CHECK and unique constraints. Column i gets expressions[i], evaluated on the old row; if that is
// empty, it gets the old column i, or its default if it is new.
Status RewriteTable(const Catalog& catalog, const Table& old_table, const Table& new_table,
                    std::span<const std::string> expressions,
                    const ExecutionEnvironment& environment);

// Evaluates an expression without column references or subqueries, such as a DEFAULT or an argument
// of EXECUTE, and converts it to `type` as an assignment does. The result's data is in
// context.arena. `parameters` are the values of $1, $2 and so on. A STABLE function makes
// `statement_scope`, unless it is null, take its snapshot first.
Result<Value> EvaluateStandaloneExpression(const ParseNode& expression, Type type,
                                           EvaluationContext& context,
                                           std::span<const Value> parameters = {},
                                           StatementScope* statement_scope = nullptr);

// Returns whether a stored row of `table` ends before its last column.
Result<bool> HasShortRow(const Table& table, const ExecutionEnvironment& environment);
// Returns true if `table` has so few rows that a rewrite takes a few milliseconds.
Result<bool> IsSmallTable(const Table& table, const ExecutionEnvironment& environment);

// Deletes the rows and index entries one by one, without triggers or foreign key checks.
Status DeleteAllRows(const Table& table, StatementScope& statement);

}  // namespace tallydb::sql
