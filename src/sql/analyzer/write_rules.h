#pragma once

// Compiles what the catalog attaches to writes: defaults, checks, index predicates, foreign keys.

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// Analyzes expression text from the catalog. Its column references read `row_slots`, which hold a
// row of `table`; `table` is null if there can be none.
Result<Expression*> AnalyzeStoredExpression(StatementBuilder& builder, std::string_view text,
                                            ConversionRules rules, const Table* table = nullptr,
                                            SlotRange row_slots = {});
// The same for text that reads the relations of `scope`.
Result<Expression*> AnalyzeStoredExpression(Scope& scope, std::string_view text,
                                            ConversionRules rules);
// The same for a CHECK constraint or an index predicate.
Result<Expression*> AnalyzeStoredCondition(StatementBuilder& builder, std::string_view text,
                                           ConversionRules rules, const Table& table,
                                           SlotRange row_slots);
// Returns the functions that the expressions and the predicate of `index` name.
std::vector<const Routine*> ListIndexRoutines(const Catalog& catalog, const Index& index);
// Compares the properties of two versions of a routine that determine its results.
bool HaveEqualBehavior(const Routine& left, const Routine& right);

Result<IndexExpressions> AnalyzeIndexExpressions(StatementBuilder& builder, const Table& table,
                                                 const Index& index, SlotRange row_slots);
// The same with folded constants, for a comparison with the expressions of a statement.
Result<IndexExpressions> AnalyzeAndFoldIndexExpressions(StatementBuilder& builder,
                                                        const Source& source, const Index& index);
// Returns NULL for a generated column.
Result<Expression*> MakeDefaultValue(StatementBuilder& builder, const Column& column);

// Fails with kObjectInUse while a subscription other than `writer_id` copies rows into `table`, its
// partitioned table or one of its partitions.
Status CheckTableIsNotBeingCopied(const Catalog& catalog, const Table& table,
                                  ObjectId writer_id = kNoObjectId);

Result<const WriteRules*> GetWriteRules(StatementBuilder& builder, const Table& table);
// Returns the trigger that checks a new row of `child_table` against `foreign_key`.
Result<const ReferentialTrigger*> GetChildTrigger(StatementBuilder& builder,
                                                  const Table& child_table,
                                                  const ForeignKey& foreign_key);

// Returns the trigger of `foreign_key` for `event`; see ReferentialTrigger::event.
Result<const ReferentialTrigger*> GetReferentialTrigger(StatementBuilder& builder,
                                                        const Table& child_table,
                                                        const ForeignKey& foreign_key,
                                                        CommandKind event);
// As trigger.parent_lookup, but it reads the newest rows at every isolation level, and locks none.
Result<Query*> MakeUnlockedParentLookup(StatementBuilder& builder,
                                        const ReferentialTrigger& trigger);

// Completes `query`, whose modification has its command, target and values: sets its rules and
// triggers, and the row lock of an UPDATE or DELETE. For an action of MERGE, `merge_column_indexes`
// is the result of ListUpdatedColumns. With `subscription_id`, the write is that subscription's,
// and gets no triggers and no foreign keys.
Status AttachWriteRules(StatementBuilder& builder, Query& query,
                        std::span<const int> merge_column_indexes = {},
                        ObjectId subscription_id = kNoObjectId);
// Returns the columns that any of `actions` updates, including the generated ones.
Result<std::vector<int>> ListUpdatedColumns(StatementBuilder& builder,
                                            std::span<const MergeAction> actions);

// Fails if `table` or a partition of it HasMisplacedPrimaryKey: it would read as empty, and lose
// writes.
Status CheckPrimaryKeyIsUsable(const Catalog& catalog, const Table& table);

}  // namespace tallydb::sql
