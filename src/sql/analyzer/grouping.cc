#include <algorithm>
#include <map>
#include <numeric>

#include "base/fiber.h"
#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/types/array.h"

namespace tallydb::sql {
namespace {

bool IsGrouped(const Query& query, SlotIndex slot) {
  return std::ranges::find(query.group_keys, slot, &GroupKey::slot) != query.group_keys.end();
}

// Returns true if the column `slot` is a key of every grouping set.
bool IsAlwaysGrouped(const Scope& scope, SlotIndex slot) {
  const auto has_slot = [&](const std::vector<size_t>& set) {
    return std::ranges::any_of(
        set, [&](size_t index) { return scope.query->group_keys[index].value->IsSlot(slot); });
  };
  return IsGrouped(*scope.query, slot) ||
         (!scope.grouping_sets.empty() && std::ranges::all_of(scope.grouping_sets, has_slot));
}

// Returns true if `slot` is a column of a table in `source` whose primary key is grouped, or the
// conversion of a grouped column.
bool DependsOnGroupedKey(const Scope& scope, const Source& source, SlotIndex slot) {
  const Query& query = *scope.query;
  if (source.IsJoin()) {
    return DependsOnGroupedKey(scope, *source.left, slot) ||
           DependsOnGroupedKey(scope, *source.right, slot);
  }
  if (!source.merged_slots.empty() && source.columns.Contains(slot)) {
    return std::ranges::all_of(source.merged_slots, [&](SlotIndex input) {
      return IsGrouped(query, input) || DependsOnGroupedKey(scope, *query.from, input);
    });
  }
  return source.extent.Contains(slot) && source.table != nullptr && source.table->primary_key &&
         std::ranges::all_of(source.table->primary_key->columns, [&](const IndexColumn& column) {
           return IsAlwaysGrouped(scope, source.columns.begin + column.column_index);
         });
}

Status CheckSlotIsGrouped(Scope& scope, SlotIndex slot, int location) {
  Query& query = *scope.query;
  if (query.from == nullptr || !query.from->extent.Contains(slot) || IsGrouped(query, slot)) {
    return {};
  }
  if (DependsOnGroupedKey(scope, *query.from, slot)) {
    query.group_keys.push_back({scope.builder.MakeSlot(slot), slot, /*is_dependent=*/true});

    scope.builder.RecordKeyDependence(slot);
    return {};
  }
  const SlotDescription& column = scope.builder.GetStatement().slots[slot];
  return scope.builder.AttachLocation(
      MakeError(StatusCode::kGroupingError,
                "column \"{}.{}\" must appear in the GROUP BY clause or be "
                "used in an aggregate function",
                column.relation_name, column.name),
      location);
}

// Returns the expression that computes `slot` if it is a USING column in `source`, or null.
Expression* FindMergedColumnDefinition(const Source* source, SlotIndex slot) {
  if (source == nullptr || !source->extent.Contains(slot)) return nullptr;
  if (source->IsJoin()) {
    Expression* definition = FindMergedColumnDefinition(source->left, slot);
    return definition != nullptr ? definition : FindMergedColumnDefinition(source->right, slot);
  }
  return source->merged_slots.empty() ? nullptr : source->calls[0].arguments[0];
}

// Replaces each computed USING column of `expression` with its definition.
Expression* ExpandMergedColumns(Scope& scope, Expression* expression) {
  return RewriteExpression(scope.builder, expression, [&](Expression* node) -> Expression* {
    if (node->kind != ExpressionKind::kSlot) return nullptr;
    Expression* definition = FindMergedColumnDefinition(scope.query->from, node->index);
    return definition != nullptr ? ExpandMergedColumns(scope, definition) : node;
  });
}

size_t CountEqualKeyPairs(const Query& query) {
  size_t pair_count = 0;
  for (const GroupKey& left : query.group_keys) {
    for (const GroupKey& right : query.group_keys) {
      if (AreGroupingExpressionsEqual(*left.value, *right.value)) ++pair_count;
    }
  }
  return pair_count;
}

// A grouping set makes a key NULL also where a USING column stands for it or is computed from it.
Status ExpandMergedColumnsOfGrouping(Scope& scope) {
  const size_t equal_pair_count = CountEqualKeyPairs(*scope.query);
  ExpressionReferences references = ListUpperExpressions(*scope.query);
  for (GroupKey& key : scope.query->group_keys) references.push_back(&key.value);
  for (auto& [slot, arguments] : scope.grouping_calls) {
    for (Expression*& argument : arguments) references.push_back(&argument);
  }
  std::map<Expression*, Expression*> expansions;  // A key and its output must remain one node.
  for (Expression** reference : references) {
    Expression*& expansion = expansions[*reference];
    if (expansion == nullptr) expansion = ExpandMergedColumns(scope, *reference);
    *reference = expansion;
  }
  if (CountEqualKeyPairs(*scope.query) != equal_pair_count)
    return MakeUnsupportedError("grouping sets of both a USING column and its definition");
  return {};
}

bool HasEqualKey(const Query& query, const std::vector<size_t>& key_indexes,
                 const Expression& value) {
  return std::ranges::any_of(key_indexes, [&](size_t index) {
    return AreGroupingExpressionsEqual(*query.group_keys[index].value, value);
  });
}

// Returns true if `expression` contains a key that some grouping set makes NULL.
bool ContainsNullableKey(const Scope& scope, const Expression& expression) {
  const auto set_count = std::ranges::count_if(scope.grouping_sets, [&](const auto& set) {
    return HasEqualKey(*scope.query, set, expression);
  });
  if (set_count > 0) return set_count < std::ssize(scope.grouping_sets);
  return std::ranges::any_of(expression.arguments, [&](const Expression* argument) {
    return ContainsNullableKey(scope, *argument);
  });
}

// Returns true if the column `slot` is a key of a grouping set, or is computed from a nullable one.
bool DependsOnSetKey(Scope& scope, SlotIndex slot) {
  if (IsGrouped(*scope.query, slot)) return false;
  const Expression* value = ExpandMergedColumns(scope, scope.builder.MakeSlot(slot));
  return ContainsNullableKey(scope, *value) ||
         std::ranges::any_of(scope.query->group_keys, [&](const GroupKey& key) {
           return key.value->IsSlot(slot) || AreExpressionsEqual(*key.value, *value);
         });
}

Status CheckNodeIsGrouped(Scope& scope, const Expression& node) {
  if (node.kind == ExpressionKind::kSlot)
    return CheckSlotIsGrouped(scope, node.index, node.location);
  const bool has_sets = !scope.grouping_sets.empty();
  if (has_sets && node.kind == ExpressionKind::kArray && node.is_synthesized &&
      node.type.id == TypeId::kRecord && ContainsNullableKey(scope, node))
    return MakeUnsupportedError("a whole-row reference with a column that a grouping set omits");
  if (node.subquery == nullptr) return {};
  for (const SlotIndex slot : node.subquery->outer_slots) {
    if (has_sets && DependsOnSetKey(scope, slot))
      return MakeUnsupportedError("a subquery that reads a column of a grouping set");
    RETURN_IF_ERROR(CheckSlotIsGrouped(scope, slot, node.location));
  }
  return {};
}

// Of two equal expressions, returns false if only one is an expansion, as NULLIF is of a CASE.
bool HaveSameSyntax(const Expression* left, const Expression* right) {
  return left->is_synthesized == right->is_synthesized &&
         std::ranges::equal(left->arguments, right->arguments, HaveSameSyntax);
}

// Returns the COALESCE that the slot `value` stands for if it is a USING column of a FULL JOIN in
// `source`, and otherwise `value`.
const Expression* ExpandFullJoinColumn(const Source* source, const Expression* value) {
  const Expression* definition = FindMergedColumnDefinition(source, value->index);
  return definition != nullptr && definition->kind == ExpressionKind::kCoalesce ? definition
                                                                                : value;
}

// Returns true if one operand is a USING column of a FULL JOIN, and the other is its COALESCE.
bool AreSameFullJoinColumn(const Query& query, const Expression* left, const Expression* right) {
  if (left->kind == ExpressionKind::kCoalesce) std::swap(left, right);
  return right->kind == ExpressionKind::kCoalesce && left->kind == ExpressionKind::kSlot &&
         left->collation == right->collation &&
         AreExpressionsEqual(*ExpandFullJoinColumn(query.from, left), *right);
}

Status ReplaceGroupKeys(Scope& scope, Expression*& expression) {
  Status status;
  expression = RewriteExpression(scope.builder, expression, [&](Expression* node) -> Expression* {
    if ((node->IsConstant() && scope.grouping_sets.empty()) || !status.IsOk()) return node;
    // Equal volatile keys have different values, so an output that is a key reads its own.
    const std::vector<GroupKey>& keys = scope.query->group_keys;
    const auto own_key = std::ranges::find(keys, node, &GroupKey::value);
    if (own_key != keys.end()) return scope.builder.MakeSlot(own_key->slot);
    if (node->IsConstant()) return node;
    for (const GroupKey& key : keys) {
      // A key is NULL in the sets that lack it, so it must not replace a mere equivalent.
      if (AreExpressionsEqual(*key.value, *node) &&
          (scope.grouping_sets.empty() || HaveSameSyntax(key.value, node)))
        return scope.builder.MakeSlot(key.slot);
    }
    for (const GroupKey& key : keys) {
      if (scope.grouping_sets.empty() && AreSameFullJoinColumn(*scope.query, key.value, node))
        return scope.builder.MakeSlot(key.slot);
    }
    status = CheckNodeIsGrouped(scope, *node);
    return nullptr;
  });
  return status;
}

// Returns the result of GROUPING: one bit for each of `values` that the set `set_index` lacks.
Expression* MakeGroupingMask(Scope& scope, const ExpressionList& values, Expression* set_index) {
  std::vector<Value> masks;
  for (const std::vector<size_t>& set : scope.grouping_sets) {
    int32_t mask = 0;
    for (const Expression* value : values)
      mask = mask * 2 + (HasEqualKey(*scope.query, set, *value) ? 0 : 1);
    masks.push_back(Value::MakeInt4(mask));
  }
  YieldIfTimeSliceExpired();
  StatementBuilder& builder = scope.builder;
  const Value array =
      MakeArray(MakeArrayType(TypeId::kInt4), masks, builder.GetStatement().constants);
  return builder.MakeExpression(ExpressionKind::kSubscript, {TypeId::kInt4},
                                {builder.MakeConstant(array), set_index});
}

// Joins each input row with the index, from 1, of each set, and makes the keys outside it NULL.
Status ExpandGroupingSets(Scope& scope, const ExpressionList& original_outputs) {
  Query& query = *scope.query;
  StatementBuilder& builder = scope.builder;
  if (!CanInline(query)) return MakeUnsupportedError("grouping sets with a volatile function");
  if (scope.grouping_sets.empty()) {
    std::vector<size_t>& all_keys = scope.grouping_sets.emplace_back(query.group_keys.size());
    std::iota(all_keys.begin(), all_keys.end(), 0);
  }
  std::vector<ExpressionList> rows;
  for (int index = 1; const std::vector<size_t>& set : scope.grouping_sets) {
    if (set.empty()) query.empty_set_indexes.push_back(index);
    rows.push_back({builder.MakeConstant(Value::MakeInt4(index++))});
  }
  const ResultColumn column{"index", {TypeId::kInt4}};
  Source* sets = MakeRowSource(builder, "grouping sets", {&column, 1}, std::move(rows), {},
                               builder.GetSlotCount());
  query.from = builder.MakeJoin(SourceKind::kInnerJoin, query.from, sets, nullptr);
  Expression* set_index = builder.MakeSlot(sets->columns.begin);
  for (const GroupKey& key : query.group_keys) {
    const auto is_equal_output = [&](const GroupKey& other) {
      return other.value != key.value && AreGroupingExpressionsEqual(*other.value, *key.value) &&
             std::ranges::count(original_outputs, key.value) > 0;
    };
    if (std::ranges::any_of(query.group_keys, is_equal_output))
      return MakeUnsupportedError("grouping sets of two equal result columns");
  }
  std::vector<GroupKey> keys = query.group_keys;
  for (GroupKey& key : keys) {
    if (key.value->IsSlot(key.slot)) continue;  // Every set has it.
    ASSIGN_OR_RETURN(Expression* const is_in_set,
                     builder.MakeOperator("=", {MakeGroupingMask(scope, {key.value}, set_index),
                                                builder.MakeConstant(Value::MakeInt4(0))}));
    const Type& type = key.value->type;
    key.value = builder.MakeExpression(ExpressionKind::kCase, type,
                                       {is_in_set, key.value, builder.MakeConstant(Value(), type)});
  }
  for (const auto& [slot, arguments] : scope.grouping_calls) {
    for (const Expression* argument : arguments) {
      if (std::ranges::none_of(scope.grouping_sets,
                               [&](const auto& set) { return HasEqualKey(query, set, *argument); }))
        return {StatusCode::kGroupingError, "arguments to GROUPING must be grouping expressions"};
    }
    keys.push_back({MakeGroupingMask(scope, arguments, set_index), slot, /*is_dependent=*/true});
  }
  keys.push_back({set_index, set_index->index});
  query.group_keys = std::move(keys);
  query.has_grouping_sets = true;
  // With a parameter for each literal, a repetition of a key can match its finer key instead.
  builder.GetStatement().description.distinguishes_literals = true;
  return {};
}

}  // namespace

bool AreGroupingExpressionsEqual(const Expression& left, const Expression& right) {
  return AreExpressionsEqual(left, right) && HaveSameSyntax(&left, &right);
}

Result<Expression*> AnalyzeGroupingCall(Scope& scope, const PgQuery__GroupingFunc& node) {
  constexpr size_t kMaximumGroupingArgumentCount = 31;
  if (node.n_args > kMaximumGroupingArgumentCount)
    return Status(StatusCode::kTooManyArguments, "GROUPING must have fewer than 32 arguments");
  ASSIGN_OR_RETURN(ExpressionList arguments, AnalyzeExpressions(scope, PARSE_LIST(node, args)));
  const SlotRange own_slots = scope.query != nullptr && scope.query->from != nullptr
                                  ? scope.query->from->extent
                                  : SlotRange();
  if (!std::ranges::all_of(
          arguments, [&](Expression* argument) { return ReadsOnlySlotsIn(*argument, own_slots); }))
    return MakeUnsupportedError("GROUPING of a column of an enclosing query");
  if (!scope.clause.allows_aggregates)
    return MakeError(StatusCode::kGroupingError, "grouping operations are not allowed in {}",
                     scope.clause.name);
  for (const auto& [slot, other_arguments] : scope.grouping_calls) {
    if (std::ranges::equal(arguments, other_arguments, [](Expression* left, Expression* right) {
          return AreGroupingExpressionsEqual(*left, *right);
        }))
      return scope.builder.MakeSlot(slot);
  }
  const SlotIndex slot = scope.builder.AddSlot("", "grouping", {TypeId::kInt4});
  scope.grouping_calls.emplace_back(slot, std::move(arguments));
  return scope.builder.MakeSlot(slot);
}

Status ApplyGrouping(Scope& scope) {
  Query& query = *scope.query;
  if (!query.is_grouped) return {};
  if (!scope.grouping_sets.empty()) RETURN_IF_ERROR(ExpandMergedColumnsOfGrouping(scope));
  const ExpressionList original_outputs = query.outputs;
  for (Expression** expression : ListUpperExpressions(query)) {
    RETURN_IF_ERROR(ReplaceGroupKeys(scope, *expression));
  }
  return scope.grouping_sets.empty() && scope.grouping_calls.empty()
             ? Status()
             : ExpandGroupingSets(scope, original_outputs);
}

}  // namespace tallydb::sql
