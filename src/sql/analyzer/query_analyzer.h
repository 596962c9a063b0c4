#pragma once

// Turns SELECT, INSERT, UPDATE and DELETE parse trees into queries.

#include "sql/analyzer/scope.h"

namespace tallydb::sql {

// select_analyzer.cc

// Analyzes a whole statement into builder.GetStatement().
Status AnalyzeStatement(StatementBuilder& builder, const ParseNode& node,
                        VariableResolver* variables = nullptr);
Result<Query*> AnalyzeSubquery(Scope& parent, const ParseNode& node);
// An output that is a literal or parameter of unknown type keeps that type.
Result<Query*> AnalyzeUntypedSelect(Scope& parent, const PgQuery__SelectStmt& node);
// Returns an expression for output `index` of `query`, as its enclosing query reads it.
Expression* MakeOutputReference(StatementBuilder& builder, const Query& query, size_t index);
Status AnalyzeWithClause(Scope& scope, const PgQuery__WithClause* node);
// Appends a select list or RETURNING list to the outputs of scope.query.
Status AnalyzeTargetList(Scope& scope, ParseNodeList targets, Clause clause);
// Gives the outputs their slots. If `resolves_unknowns`, an output of unknown type becomes text.
Status FinishOutputs(Scope& scope, bool resolves_unknowns);

// from_analyzer.cc

// Adds the relations of a FROM or USING list to `scope`, and joins them to scope.query->from.
// The `hidden_count` relations that are already in `scope` cannot be referenced from the list.
Status AnalyzeFromList(Scope& scope, ParseNodeList items, size_t hidden_count = 0);
// Returns a source whose rows are `rows`, which have the types of `columns`. With `subqueries`,
// rows[i] is evaluated for each row of subqueries[i]. `first_slot` starts its extent.
Source* MakeRowSource(StatementBuilder& builder, std::string_view alias,
                      std::span<const ResultColumn> columns, std::vector<ExpressionList> rows,
                      std::vector<Query*> subqueries, SlotIndex first_slot);
std::string_view GetRelationAlias(const PgQuery__RangeVar& node);

// select_clauses.cc

// Analyzes GROUP BY, ORDER BY, DISTINCT, LIMIT and FOR UPDATE, after the select list.
Status AnalyzeSelectClauses(Scope& scope, const PgQuery__SelectStmt& node);

// grouping.cc

// Makes the expressions above the grouping read the group keys. Fails with 42803 if one reads a
// column that is not grouped.
Status ApplyGrouping(Scope& scope);

Result<Expression*> AnalyzeGroupingCall(Scope& scope, const PgQuery__GroupingFunc& node);

// modification_analyzer.cc

// Analyzes an INSERT, UPDATE, DELETE or MERGE.
Result<Query*> AnalyzeModification(Scope& parent, const ParseNode& node);
// Returns an INSERT, UPDATE or DELETE of one row whose new columns `column_indexes` are the
// parameters. As for an action of MERGE, the caller locks an existing row, and sets the key and the
// columns of the target. AttachWriteRules describes `subscription_id`.
Result<Query*> AnalyzeRowWrite(StatementBuilder& builder, CommandKind command, const Table& table,
                               std::span<const int> column_indexes,
                               ObjectId subscription_id = kNoObjectId);

// Returns the table and the trigger of the transition table `name`, or two null pointers.
std::pair<const Table*, const Trigger*> FindTransitionTable(const Scope& scope,
                                                            const PgQuery__RangeVar& name);

// As AreExpressionsEqual, but distinguishes an expansion from its written form, as NULLIF from
// CASE.
bool AreGroupingExpressionsEqual(const Expression& left, const Expression& right);

}  // namespace tallydb::sql
