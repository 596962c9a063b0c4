#include <algorithm>
#include <map>
#include <numeric>

#include "base/fiber.h"
#include "sql/analyzer/constant_folding.h"
#include "sql/analyzer/expression_analyzer.h"
#include "sql/analyzer/expression_rewriter.h"
#include "sql/analyzer/implicit_casts.h"
#include "sql/analyzer/properties.h"
#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/types/array.h"

namespace tallydb::sql {
namespace {

bool IsGrouped(const Query& query, SlotIndex slot) {
  return std::ranges::find(query.group_keys, slot, &GroupKey::slot) != query.group_keys.end();
}

// Returns true if the query can be a definition that an earlier release has accepted.
bool AcceptsEarlierGrouping(const Scope& scope) {
  return scope.builder.IsReadingStoredDefinition() ||
         scope.builder.GetCoercer().GetConversionRules() == ConversionRules::kVersion2;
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
  const Index* primary_key = source.table != nullptr ? source.table->FindPrimaryKey() : nullptr;
  return source.extent.Contains(slot) && primary_key != nullptr &&
         std::ranges::all_of(primary_key->columns, [&](const IndexColumn& column) {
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

    scope.builder.GetBindings().RecordKeyDependence(query, slot);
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

Expression* ExpandMergedColumns(Scope& scope, Expression* expression);

// Returns the definition of `node` if it is a computed USING column. A SubtreeReplacer.
Expression* ExpandMergedColumn(Scope& scope, Expression* node) {
  if (node->kind != ExpressionKind::kSlot) return nullptr;
  Expression* definition = FindMergedColumnDefinition(scope.query->from, node->index);
  return definition != nullptr ? ExpandMergedColumns(scope, definition) : node;
}

Expression* ExpandMergedColumns(Scope& scope, Expression* expression) {
  return RewriteExpression(scope.builder, expression,
                           [&](Expression* node) { return ExpandMergedColumn(scope, node); });
}

// Returns the row constructor that `value` is, apart from the NULL of an outer join, or null.
Expression* FindRowConstructor(Expression* value) {
  if (value->type.id != TypeId::kRecord) return nullptr;
  if (value->kind == ExpressionKind::kCase && value->is_synthesized)
    value = value->arguments.back();
  return value->kind == ExpressionKind::kArray ? value : nullptr;
}

bool IsEqualToKey(const Query& query, const Expression& value) {
  return std::ranges::any_of(query.group_keys, [&](const GroupKey& key) {
    return !key.is_dependent && AreExpressionsEqual(*key.value, value);
  });
}

// Returns the column if `node` is `(row).column`, unless only the row is grouped, and else null.
Expression* FindSelectedColumn(Scope& scope, Expression* node) {
  const Query& query = *scope.query;
  if (query.from == nullptr || FindSelectedField(*node) == nullptr) return nullptr;
  Expression* row = FindRowConstructor(node->arguments[0]);
  if (row == nullptr) return nullptr;
  Expression* column = row->arguments.at(node->arguments[1]->constant.GetInteger() - 1);
  const auto is_slot = [](Expression* field) { return field->kind == ExpressionKind::kSlot; };
  if (!std::ranges::all_of(row->arguments, is_slot) ||
      (IsEqualToKey(query, *node->arguments[0]) && !IsEqualToKey(query, *column) &&
       !IsEqualToKey(query, *node) && !DependsOnGroupedKey(scope, *query.from, column->index)))
    return nullptr;
  return column;
}

// The same, but null for a written ROW. The whole row of a subquery has the names of its columns.
Expression* FindWholeRowColumn(Scope& scope, Expression* node) {
  Expression* column = FindSelectedColumn(scope, node);
  if (column == nullptr || FindRowConstructor(node->arguments[0])->is_synthesized) return column;
  const bool has_column_name =
      FindSelectedField(*node)->name == scope.builder.GetStatement().slots[column->index].name;
  return has_column_name && !IsUserDefinedType(node->arguments[0]->type) ? column : nullptr;
}

// Applies the SubtreeReplacer `replace` to the keys and to the expressions above the grouping.
void RewriteGroupingExpressions(Scope& scope, Expression* (*replace)(Scope&, Expression*)) {
  std::map<Expression*, Expression*> key_values;  // A key shares its node only with its own uses.
  const auto rewrite = [&](Expression* expression) {
    return RewriteExpression(scope.builder, expression, [&](Expression* node) {
      const auto key = key_values.find(node);
      return key != key_values.end() ? key->second : replace(scope, node);
    });
  };
  std::vector<GroupKey> keys = scope.query->group_keys;
  for (GroupKey& key : keys) {
    Expression* copy = &scope.builder.GetStatement().expressions.emplace_back(*rewrite(key.value));
    key.value = key_values.emplace(key.value, copy).first->second;
  }
  ExpressionReferences references = ListUpperExpressions(*scope.query);
  for (auto& [slot, arguments] : scope.grouping_calls) AppendReferences(arguments, references);
  for (Expression** reference : references) *reference = rewrite(*reference);
  scope.query->group_keys = std::move(keys);
}

// Returns true if `value` has a cast or a computed USING column.
bool ContainsConversion(const Query& query, const Expression& value) {
  if (value.kind == ExpressionKind::kSlot)
    return FindMergedColumnDefinition(query.from, value.index) != nullptr;
  return value.kind == ExpressionKind::kCast ||
         std::ranges::any_of(value.arguments, [&](const Expression* argument) {
           return ContainsConversion(query, *argument);
         });
}

bool HasConvertedKey(const Query& query) {
  return std::ranges::any_of(
      query.group_keys, [&](const GroupKey& key) { return ContainsConversion(query, *key.value); });
}

// Lets a key that is a cast match the implicit conversion of an operand.
void AddImplicitCasts(Scope& scope) {
  if (!HasConvertedKey(*scope.query)) return;
  ImplicitCastInserter inserter(scope.builder);
  ExpressionReferences references = ListUpperExpressions(*scope.query);
  for (auto& [slot, arguments] : scope.grouping_calls) AppendReferences(arguments, references);
  for (GroupKey& key : scope.query->group_keys) references.push_back(&key.value);
  for (Expression** reference : references) *reference = inserter.InsertCasts(*reference);
}

bool IsOutput(const Query& query, Expression* value) {
  return std::ranges::count(query.outputs, value) > 0;
}

// Leaves one key for each expression that GROUP BY repeats.
void MergeRepeatedKeys(Scope& scope) {
  Query& query = *scope.query;
  std::vector<GroupKey> keys;
  std::vector<size_t> new_indexes;
  for (GroupKey& key : query.group_keys) {
    // FindWholeRowColumn can make outputs equal. Only a position or name selects a later one.
    const auto output = std::ranges::find_if(query.outputs, [&](Expression* value) {
      return AreGroupingExpressionsEqual(*value, *key.value);
    });
    if (!key.names_output && output != query.outputs.end()) key.value = *output;
    auto first = std::ranges::find_if(keys, [&](const GroupKey& other) {
      return other.value == key.value ||
             (AreGroupingExpressionsEqual(*other.value, *key.value) && !IsOutput(query, key.value));
    });
    if (first == keys.end()) first = keys.insert(first, key);
    first->item_index = std::min(first->item_index, key.item_index);
    new_indexes.push_back(first - keys.begin());
  }
  for (std::vector<size_t>& set : scope.grouping_sets) {
    for (size_t& index : set) index = new_indexes[index];
  }
  query.group_keys = std::move(keys);
}

// Returns true if PostgreSQL evaluates the operation of `node` while planning, given constant
// arguments. Unlike IsImmutable, that includes IMMUTABLE routines and `text || integer`.
bool IsFoldableOperation(Expression* node) {
  if (IsImmutable(node)) return true;
  if (node->routine != nullptr) return node->routine->routine->volatility == Volatility::kImmutable;
  std::vector<TypeId> types;
  types.reserve(node->arguments.size());
  for (Expression* argument : node->arguments) types.push_back(argument->type.id);
  if (node->kind == ExpressionKind::kCast || node->IsBuiltinCall("||")) {
    return std::ranges::all_of(types, [&](TypeId type) {
      return GetCastVolatility(type, node->type.id) == Volatility::kImmutable;
    });
  }
  if (std::ranges::all_of(node->arguments, IsImmutable)) return false;
  if (node->kind != ExpressionKind::kCall) return true;
  Result<ResolvedFunction> function = ResolveFunction(node->name, types);
  if (!function.IsOk() && types.size() <= 2) function = ResolveOperator(node->name, types);
  return function.IsOk() && function->volatility == Volatility::kImmutable;
}

// A parameter counts as a constant, as in a custom plan. A variable of a routine does not.
bool IsConstantExpression(const Scope& scope, Expression* value) {
  if (value->kind == ExpressionKind::kParameter) return scope.variables == nullptr;
  const auto is_constant = [&](Expression* operand) {
    return IsConstantExpression(scope, operand);
  };
  return value->kind != ExpressionKind::kSlot && value->subquery == nullptr &&
         std::ranges::all_of(value->arguments, is_constant) && IsFoldableOperation(value);
}

// Gives each sort or partition key that repeats a group key the node of that key.
void ShareKeysWithOrderings(Scope& scope) {
  Query& query = *scope.query;
  const auto share_key = [&](Expression*& value) {
    const auto key = std::ranges::find_if(query.group_keys, [&](const GroupKey& candidate) {
      return AreGroupingExpressionsEqual(*candidate.value, *value);
    });
    if (key != query.group_keys.end() && !IsOutput(query, value)) value = key->value;
  };
  for (SortKey& key : query.sort_keys) {
    if (!IsConstantExpression(scope, key.value)) share_key(key.value);
  }
  for (WindowCall& call : query.window_calls) {
    for (SortKey& key : call.partition_keys) share_key(key.value);
    for (SortKey& key : call.order_keys) share_key(key.value);
    for (Expression** bound : {&call.frame_start.key, &call.frame_start.shifted_key,
                               &call.frame_end.key, &call.frame_end.shifted_key}) {
      if (*bound == nullptr) continue;
      Expression* order_key = call.order_keys.at(0).value;
      *bound = RewriteExpression(scope.builder, *bound, [&](Expression* node) {
        return AreGroupingExpressionsEqual(*order_key, *node) ? order_key : nullptr;
      });
    }
  }
}

// Returns true if `expression` contains a key that some grouping set makes NULL.
bool ContainsNullableKey(const Scope& scope, const Expression& expression) {
  bool is_key = false;
  for (size_t index = 0; index < scope.query->group_keys.size(); ++index) {
    if (!AreGroupingExpressionsEqual(*scope.query->group_keys[index].value, expression)) continue;
    const auto set_count = std::ranges::count_if(
        scope.grouping_sets, [&](const auto& set) { return std::ranges::count(set, index) > 0; });
    if (set_count == 0) continue;
    if (set_count < std::ssize(scope.grouping_sets)) return true;
    is_key = true;
  }
  if (is_key) return false;
  return std::ranges::any_of(expression.arguments, [&](const Expression* argument) {
    return ContainsNullableKey(scope, *argument);
  });
}

// Returns true if the column `slot` is a key of a grouping set, or is computed from a nullable one.
bool DependsOnSetKey(Scope& scope, SlotIndex slot) {
  const Query& query = *scope.query;
  const auto key = std::ranges::find(query.group_keys, slot, &GroupKey::slot);
  if (key != query.group_keys.end() && !key->is_dependent) return false;
  const Expression* value = ExpandMergedColumns(scope, scope.builder.MakeSlot(slot));
  return ContainsNullableKey(scope, *value) || IsEqualToKey(query, *value);
}

// Returns true if `value` is the whole row of a table, and a grouping set omits one of its columns.
bool IsWholeRowWithNullableKey(const Scope& scope, Expression* value) {
  Expression* row = scope.grouping_sets.empty() ? nullptr : FindRowConstructor(value);
  return row != nullptr && row->is_synthesized && ContainsNullableKey(scope, *row);
}

Status CheckNodeIsGrouped(Scope& scope, const Expression& node) {
  if (node.kind == ExpressionKind::kSlot)
    return CheckSlotIsGrouped(scope, node.index, node.location);
  const bool has_sets = !scope.grouping_sets.empty();
  // PostgreSQL rejects this row. In a view of release 0.2.0, its omitted columns are NULL.
  if (IsWholeRowWithNullableKey(scope, &node) && !AcceptsEarlierGrouping(scope))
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
template <bool kIgnoresRelabeling = false>
bool HaveSameSyntax(const Expression* left, const Expression* right) {
  return (left->is_synthesized == right->is_synthesized ||
          (kIgnoresRelabeling && left->kind == ExpressionKind::kSlot)) &&
         std::ranges::equal(left->arguments, right->arguments, HaveSameSyntax<kIgnoresRelabeling>);
}

// Of two equal expressions, returns false if only one has a USING column in place of a cast.
bool HaveSameUsingColumns(const Expression* left, const Expression* right) {
  return left->is_using_column == right->is_using_column &&
         std::ranges::equal(left->arguments, right->arguments, HaveSameUsingColumns);
}

// Returns the first of `keys` that has the syntax of `value`, or null. The view of an earlier
// release can also need a key that differs only in relabeled USING columns.
const GroupKey* FindSetKey(const Scope& scope, const std::vector<GroupKey>& keys,
                           Expression* value) {
  const GroupKey* relabeled_key = nullptr;
  for (const GroupKey& key : keys) {
    if (!AreExpressionsEqual(*key.value, *value)) continue;
    if (HaveSameSyntax(key.value, value)) return &key;
    if (relabeled_key == nullptr && HaveSameSyntax<true>(key.value, value)) relabeled_key = &key;
  }
  return AcceptsEarlierGrouping(scope) ? relabeled_key : nullptr;
}

// Gives each argument of GROUPING the node of the first key of GROUP BY that it matches.
Status ShareKeysWithGroupingCalls(Scope& scope, std::vector<GroupKey> keys) {
  std::ranges::stable_sort(keys, {}, &GroupKey::item_index);
  for (auto& [slot, arguments] : scope.grouping_calls) {
    for (Expression*& argument : arguments) {
      const GroupKey* key = FindSetKey(scope, keys, argument);
      if (key == nullptr)
        return {StatusCode::kGroupingError, "arguments to GROUPING must be grouping expressions"};
      argument = std::ranges::find(scope.query->group_keys, key->slot, &GroupKey::slot)->value;
    }
  }
  return {};
}

Expression* StripRelabelings(Expression* value) {
  while (value->kind == ExpressionKind::kCast &&
         (value->type.modifier == kNoTypeModifier || IsDomainType(value->type)) &&
         IsRelabeling(value->arguments[0]->type.id, value->type.id))
    value = value->arguments[0];
  return value;
}

// Returns true if the two are equal once PostgreSQL has merged their consecutive relabelings.
bool AreEqualAfterMerging(Expression* left, Expression* right) {
  if (left->type != right->type) return false;
  left = StripRelabelings(left);
  right = StripRelabelings(right);
  return AreNodesEqual(*left, *right) &&
         std::ranges::equal(left->arguments, right->arguments, AreEqualAfterMerging);
}

// PostgreSQL's plan can read either of two such expressions for the other. A view keeps them
// distinct, because a dump of an earlier release can contain it.
Status CheckDiffersFromKeys(const Scope& scope, Expression* value, bool is_key) {
  const auto is_ambiguous = [&](const GroupKey& key) {
    return key.value != value && !key.is_dependent && AreEqualAfterMerging(key.value, value) &&
           (!AreExpressionsEqual(*key.value, *value) ||
            (is_key && value->kind == ExpressionKind::kCast));
  };
  if (scope.builder.IsReadingStoredDefinition() || scope.builder.IsCheckingDefinition() ||
      std::ranges::none_of(scope.query->group_keys, is_ambiguous))
    return {};
  return MakeUnsupportedError(
             "an expression that differs from a key of a grouping set only in redundant casts")
      .WithHint("Write both in the same form.");
}

// As in PostgreSQL, the keys are distinguished before the expansion of USING columns and of ROW
// fields, and other expressions are matched with them after it. So two keys can be equal.
Status PrepareGroupingSets(Scope& scope) {
  Query& query = *scope.query;
  for (const GroupKey& key : query.group_keys) {
    const auto is_equal_output = [&](const GroupKey& other) {
      return other.value != key.value && AreGroupingExpressionsEqual(*other.value, *key.value) &&
             IsOutput(query, key.value) && !ContainsSubquery(*key.value);
    };
    if (std::ranges::any_of(query.group_keys, is_equal_output))
      return MakeUnsupportedError("grouping sets of two equal result columns");
  }
  RewriteGroupingExpressions(scope, FindWholeRowColumn);
  AddImplicitCasts(scope);
  MergeRepeatedKeys(scope);
  ShareKeysWithOrderings(scope);
  RewriteGroupingExpressions(scope, ExpandMergedColumn);
  AddImplicitCasts(scope);
  RETURN_IF_ERROR(ShareKeysWithGroupingCalls(scope, query.group_keys));
  RewriteGroupingExpressions(scope, FindSelectedColumn);
  for (const GroupKey& key : query.group_keys)
    RETURN_IF_ERROR(CheckDiffersFromKeys(scope, key.value, /*is_key=*/true));
  return {};
}

// Returns the keys that the upper expressions of a query without grouping sets are matched with.
// The query keeps a USING column as its key, which a subquery can read.
std::vector<GroupKey> PreparePlainGrouping(Scope& scope) {
  Query& query = *scope.query;
  if (!HasConvertedKey(query) &&
      std::ranges::all_of(scope.builder.GetStatement().sources,
                          [](const Source& source) { return source.merged_slots.empty(); }))
    return query.group_keys;
  std::vector<GroupKey> keys = query.group_keys;
  RewriteGroupingExpressions(scope, ExpandMergedColumn);
  AddImplicitCasts(scope);
  return std::exchange(query.group_keys, std::move(keys));
}

// Returns the keys in the order of PostgreSQL's target list: outputs, sort keys, and the others.
std::vector<GroupKey> ListKeysInTargetOrder(const Query& query) {
  std::map<Expression*, size_t> target_indexes;
  for (Expression* output : query.outputs) target_indexes.emplace(output, target_indexes.size());
  for (const SortKey& key : query.sort_keys)
    target_indexes.emplace(key.value, target_indexes.size());
  std::vector<GroupKey> keys = query.group_keys;
  for (const GroupKey& key : keys) target_indexes.emplace(key.value, target_indexes.size());
  std::ranges::sort(keys, {}, [&](const GroupKey& key) { return target_indexes.at(key.value); });
  return keys;
}

// Returns an equivalent of `node` that reads no column if PostgreSQL folds it to a constant, and
// otherwise null. The planner reports an error of the folding if the statement needs the value.
Expression* FindConstantEquivalent(Scope& scope, Expression* node) {
  if (IsConstantExpression(scope, node)) return node;
  const Result<Expression*> folded = FoldConstants(scope.builder, node);
  if (!folded.IsOk() || !IsConstantExpression(scope, *folded)) return nullptr;
  ExpressionNode equivalent = **folded;
  equivalent.type = node->type;
  equivalent.collation = node->collation;
  return scope.builder.Add(std::move(equivalent));
}

Result<Expression*> ReplaceGroupKeys(Scope& scope, const std::vector<GroupKey>& keys,
                                     Expression* expression, bool matches_root = true);

// Returns the replacement of `node` in a query with grouping sets, or null if it matches no key.
Result<Expression*> MatchSetKey(Scope& scope, const std::vector<GroupKey>& keys, Expression* node) {
  // A key is NULL in the sets that lack it, so it must not replace a mere equivalent.
  if (const GroupKey* key = FindSetKey(scope, keys, node)) {
    if (Expression* constant = FindConstantEquivalent(scope, node)) return constant;
    // PostgreSQL evaluates these separately. With an ungrouped column, only the key has a value.
    const bool is_relabeled_column = node->kind == ExpressionKind::kSlot && node->is_synthesized;
    if (ContainsSubquery(*node) || !(is_relabeled_column || HaveSameSyntax(key->value, node))) {
      RETURN_IF_ERROR(scope.builder.CheckTreeDepth());
      Result<Expression*> value = ReplaceGroupKeys(scope, keys, node, /*matches_root=*/false);
      const StatusCode code = value.GetStatus().GetCode();
      if (code != StatusCode::kGroupingError &&
          (code != StatusCode::kFeatureNotSupported || !AcceptsEarlierGrouping(scope)))
        return value;
    }
    return scope.builder.MakeSlot(key->slot);
  }
  RETURN_IF_ERROR(CheckDiffersFromKeys(scope, node, /*is_key=*/false));
  if (scope.query->from == nullptr || !IsWholeRowWithNullableKey(scope, node) ||
      !DependsOnGroupedKey(scope, *scope.query->from,
                           FindRowConstructor(node)->arguments[0]->index))
    return nullptr;
  // The row of a grouped primary key has all its values in every set.
  Status status;
  VisitSlots(*node, [&](SlotIndex slot) {
    if (status.IsOk()) status = CheckSlotIsGrouped(scope, slot, node->location);
  });
  RETURN_IF_ERROR(std::move(status));
  return node;
}

// The same without grouping sets.
Expression* MatchPlainKey(Scope& scope, const std::vector<GroupKey>& keys, Expression* node) {
  for (const GroupKey& key : keys) {
    if (AreExpressionsEqual(*key.value, *node) &&
        (HaveSameSyntax(key.value, node) || AcceptsEarlierGrouping(scope)))
      return scope.builder.MakeSlot(key.slot);
  }
  return nullptr;
}

Result<Expression*> ReplaceGroupKeys(Scope& scope, const std::vector<GroupKey>& keys,
                                     Expression* expression, bool matches_root) {
  const auto replace_node = [&](Expression* node) -> Result<Expression*> {
    if (node->IsConstant() && scope.grouping_sets.empty()) return node;
    // Equal keys can have different values, so an output that is a key reads its own.
    const auto own_key = std::ranges::find(keys, node, &GroupKey::value);
    if (own_key != keys.end()) return scope.builder.MakeSlot(own_key->slot);
    if (node->IsConstant()) return node;
    Expression* replacement = nullptr;
    if (scope.grouping_sets.empty()) {
      replacement = MatchPlainKey(scope, keys, node);
    } else if (matches_root || node != expression) {
      ASSIGN_OR_RETURN(replacement, MatchSetKey(scope, keys, node));
    }
    if (replacement == nullptr) RETURN_IF_ERROR(CheckNodeIsGrouped(scope, *node));
    return replacement;
  };
  Status status;
  Expression* result = RewriteExpression(scope.builder, expression, [&](Expression* node) {
    if (!status.IsOk()) return node;
    const Result<Expression*> replacement = replace_node(node);
    status = replacement.GetStatus();
    return status.IsOk() ? *replacement : node;
  });
  RETURN_IF_ERROR(std::move(status));
  return result;
}

// Returns the result of GROUPING: one bit for each of `key_slots` that the set `set_index` lacks.
Expression* MakeGroupingMask(Scope& scope, const std::vector<SlotIndex>& key_slots,
                             Expression* set_index) {
  const auto get_key_slot = [&](size_t index) { return scope.query->group_keys[index].slot; };
  std::vector<Value> masks;
  for (const std::vector<size_t>& set : scope.grouping_sets) {
    int32_t mask = 0;
    for (const SlotIndex slot : key_slots)
      mask = mask * 2 + (std::ranges::find(set, slot, get_key_slot) != set.end() ? 0 : 1);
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
Status ExpandGroupingSets(Scope& scope) {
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
  std::vector<GroupKey> keys = query.group_keys;
  for (GroupKey& key : keys) {
    if (key.value->IsSlot(key.slot)) continue;  // Every set has it.
    ASSIGN_OR_RETURN(Expression* const is_in_set,
                     builder.MakeOperator("=", {MakeGroupingMask(scope, {key.slot}, set_index),
                                                builder.MakeConstant(Value::MakeInt4(0))}));
    const Type& type = key.value->type;
    key.value = builder.MakeExpression(ExpressionKind::kCase, type,
                                       {is_in_set, key.value, builder.MakeConstant(Value(), type)});
  }
  for (const auto& [slot, arguments] : scope.grouping_calls) {
    std::vector<SlotIndex> key_slots;
    key_slots.reserve(arguments.size());
    for (Expression* argument : arguments)
      key_slots.push_back(std::ranges::find(query.group_keys, argument, &GroupKey::value)->slot);
    keys.push_back({MakeGroupingMask(scope, key_slots, set_index), slot, /*is_dependent=*/true});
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
  return AreExpressionsEqual(left, right) && HaveSameSyntax(&left, &right) &&
         HaveSameUsingColumns(&left, &right);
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
  if (!scope.grouping_sets.empty()) RETURN_IF_ERROR(PrepareGroupingSets(scope));
  const std::vector<GroupKey> keys =
      scope.grouping_sets.empty() ? PreparePlainGrouping(scope) : ListKeysInTargetOrder(query);
  if (scope.grouping_sets.empty()) RETURN_IF_ERROR(ShareKeysWithGroupingCalls(scope, keys));
  for (Expression** expression : ListUpperExpressions(query)) {
    ASSIGN_OR_RETURN(*expression, ReplaceGroupKeys(scope, keys, *expression));
  }
  return scope.grouping_sets.empty() && scope.grouping_calls.empty() ? Status()
                                                                     : ExpandGroupingSets(scope);
}

}  // namespace tallydb::sql
