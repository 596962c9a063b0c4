#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/analyzer/statement_builder.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

class VariableResolver;

// How a USING column differs from its input if it only loses a type modifier or a domain. It shares
// the slot of that input, because a computed column would have no index.
enum class UsingConversion : uint8_t {
  kNone,
  kCast,  // Each reference casts the slot to the type of the column.
  // In a view of an earlier release, a reference keeps the type of the input and is_synthesized.
  kSynthesizedSlot,
};

struct ScopeColumn {
  ResultColumn description;
  SlotIndex slot = 0;
  bool is_dropped = false;  // See RestoreViewColumnNames.
  UsingConversion using_conversion = UsingConversion::kNone;
};

// A FROM item as its query can name it.
struct ScopeRelation {
  std::string name;  // Empty for a join without an alias.
  std::vector<ScopeColumn> columns;
  Source* source = nullptr;
  bool are_columns_visible = true;  // False for an input of a join, which repeats the columns.
  // The left side of a RIGHT or FULL JOIN, while its right side is analyzed.
  bool is_reference_invalid = false;
  ObjectId schema_id = kNoObjectId;  // Set for a table or view without an alias.
  Type row_type;                     // Of a whole-row reference. kUnknown for an anonymous record.
  bool allows_whole_row = true;
  bool is_nullable = false;  // An outer join can replace its row with NULLs.
  // The slot after the columns of a subquery, which can become a column that is never NULL.
  std::optional<SlotIndex> presence_slot;
  // Set if the table has gained or lost columns since the creation of the enclosing view.
  std::optional<std::vector<ScopeColumn>> current_columns;
};

// The part of a statement that an expression belongs to.
struct Clause {
  std::string_view name;
  bool allows_aggregates = false;
  bool allows_set_functions = false;
  bool allows_windows = false;
  bool allows_subqueries = true;
};

// The constructs in which a recursive WITH query cannot read its working table.
enum class Nesting : uint8_t { kNone, kSubLink, kExceptOperand, kNullableSide };

// The names that the expressions of one query level can refer to.
struct Scope {
  StatementBuilder& builder;
  Scope* parent = nullptr;
  Query* query = nullptr;
  std::vector<ScopeRelation> relations;
  // Earlier relations are hidden, as in an ON clause or in a subquery without LATERAL.
  size_t first_visible_relation = 0;
  std::vector<CommonTable*> common_tables;
  // The query of WITH RECURSIVE that is being analyzed, and its parse node.
  CommonTable* recursive_table = nullptr;
  const PgQuery__CommonTableExpr* recursive_node = nullptr;
  Nesting nesting = Nesting::kNone;  // Of the part of this query that is being analyzed.
  bool reads_working_table = false;
  bool is_insert_result = false;     // The RETURNING list of an INSERT is being analyzed.
  ParseNodeList window_definitions;  // The WINDOW clause.
  std::vector<const PgQuery__WindowDef*> used_windows;
  // The indexes of the group keys of each grouping set. Empty without GROUPING SETS, ROLLUP and
  // CUBE.
  std::vector<std::vector<size_t>> grouping_sets;
  std::vector<std::pair<SlotIndex, ExpressionList>> grouping_calls;  // Results and arguments.
  Clause clause;
  // If set, the subqueries of the select list and of the keys, by their serialized parse tree.
  std::optional<std::map<std::string, Expression*>> shared_subqueries;
  // Those of the enclosing routine. Stored expressions and views start a scope without them.
  VariableResolver* variables = nullptr;

  Scope MakeChild(Query* child_query) {
    return {.builder = builder, .parent = this, .query = child_query, .variables = variables};
  }

  // Fails with 42712 if the name is taken. `alias`, if not null, renames the leading columns.
  Status AddRelation(ScopeRelation relation, const PgQuery__Alias* alias = nullptr);
  CommonTable* FindCommonTable(std::string_view name);
  // Searches this level and then the enclosing ones. Fails with 42P01.
  Result<const ScopeRelation*> ResolveRelation(std::string_view name) const;
  // The same for a dotted name.
  Result<const ScopeRelation*> ResolveQualifier(ParseNodeList parts) const;
  // Searches only this level. Returns null if there is no such column; fails with 42702.
  Result<const ScopeColumn*> FindLocalColumn(std::string_view name) const;
  // `fields` are those of a ColumnRef without a star.
  Result<const ScopeColumn*> ResolveColumn(ParseNodeList fields) const;
  // Returns the columns of `*` or `relation.*`.
  Result<std::vector<ScopeColumn>> ExpandStar(ParseNodeList fields) const;
};

// Sets a variable for the lifetime of this object.
template <typename T>
class ScopedValue {
 public:
  ScopedValue(T& variable, T value)
      : variable_(variable), previous_value_(std::exchange(variable, std::move(value))) {}
  ScopedValue(const ScopedValue&) = delete;
  ~ScopedValue() { variable_ = std::move(previous_value_); }

 private:
  T& variable_;
  T previous_value_;
};

ScopeRelation MakeRelation(std::string_view name, std::span<const ResultColumn> columns,
                           SlotRange slots);
ScopeRelation MakeTableRelation(std::string_view name, const Table& table, SlotRange slots);

Expression* MakeColumnReference(StatementBuilder& builder, const ScopeColumn& column);

// Returns true if `node` is `*` or `relation.*`.
bool IsStarReference(const ParseNode& node);

// Fails with 0A000 for the name of a system column, such as ctid.
Status RefuseSystemColumn(std::string_view name);

}  // namespace tallydb::sql
