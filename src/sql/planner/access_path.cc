#include "sql/planner/access_path.h"

#include <algorithm>
#include <cmath>

#include "sql/analyzer/implication.h"
#include "sql/analyzer/properties.h"
#include "sql/catalog/version1_expressions.h"

namespace tallydb::sql {
namespace {

constexpr double kFirstEqualityRowCount = 100;
constexpr double kAssumedArraySize = 5;
constexpr double kClosedRangeSelectivity = 0.001;
constexpr double kOpenRangeSelectivity = 0.1;
constexpr double kRowBoundSelectivity = 0.9;
constexpr double kPartialIndexSelectivity = 0.01;
constexpr double kSecondaryIndexCostFactor = 2;
constexpr double kSortCostFactor = 3;
// An ordered scan below a LIMIT is assumed to read this many rows for each filter.
constexpr double kLimitedScanRowCount = 2000;

bool IsKeyValue(const Expression& value, SlotRange row) {
  return CanEvaluateOncePerScan(&value) && !ReadsSlotIn(value, row);
}

// A column of an index, as a statement would name it.
struct KeyColumn {
  SlotIndex slot = 0;
  const Expression* expression = nullptr;  // Replaces `slot`.

  bool IsEqualTo(const Expression& value) const {
    return expression != nullptr ? AreExpressionsEqual(value, *expression) : value.IsSlot(slot);
  }
};

bool IsColumn(Expression* expression, KeyColumn column) {
  return column.IsEqualTo(*StripOrderPreservingCasts(expression));
}

Expression* MatchComparison(Expression& condition, KeyColumn column, SlotRange row,
                            Comparison& comparison) {
  if (condition.kind != ExpressionKind::kCompare || !CanCompareEncodedKeys(&condition))
    return nullptr;
  for (const int side : {0, 1}) {
    Expression* value = condition.arguments[1 - side];
    if (!IsColumn(condition.arguments[side], column) || !IsKeyValue(*value, row)) continue;
    comparison = side == 0 ? condition.comparison : CommuteComparison(condition.comparison);
    return value;
  }
  return nullptr;
}

// For a condition that only tests the boolean `column`, returns the value that passes it.
Expression* MatchBooleanTest(const Expression& condition, KeyColumn column) {
  static Expression true_constant{.type = kBoolType, .constant = Value::MakeBool(true)};
  static Expression false_constant{.type = kBoolType, .constant = Value::MakeBool(false)};
  const Expression* test =
      condition.kind == ExpressionKind::kIsTrue ? condition.arguments[0] : &condition;
  if (column.IsEqualTo(*test)) return &true_constant;
  const bool is_negation =
      test->kind == ExpressionKind::kNot && column.IsEqualTo(*test->arguments[0]);
  return is_negation ? &false_constant : nullptr;
}

bool IsConvertedDateTimeColumn(const Expression& expression, KeyColumn column) {
  if (expression.kind != ExpressionKind::kCast || column.expression != nullptr ||
      !expression.arguments[0]->IsSlot(column.slot) ||
      expression.type.modifier != kNoTypeModifier) {
    return false;
  }
  const TypeId source = expression.arguments[0]->type.id;
  const TypeId target = expression.type.id;
  return (source == TypeId::kDate && target == TypeId::kTimestamp) ||
         ((source == TypeId::kDate || source == TypeId::kTimestamp) &&
          target == TypeId::kTimestampTz);
}

// Returns the conjuncts of each operand of `disjunction`, except of one with a folded comparison
// with NULL.
std::vector<ExpressionList> ListSatisfiableOperands(const Expression& disjunction) {
  const auto is_null = [](const Expression* conjunct) {
    return conjunct->IsConstant() && conjunct->constant.IsNull();
  };
  std::vector<ExpressionList> operands;
  for (Expression* operand : disjunction.arguments) {
    AppendConjuncts(operand, operands.emplace_back());
    if (std::ranges::any_of(operands.back(), is_null)) operands.pop_back();
  }
  return operands;
}

// Matches conditions with the columns of one index.
class IndexMatcher {
 public:
  IndexMatcher(const Source& source, const Index* index, const ExpressionList& conditions,
               std::span<Expression* const> keys = {})
      : source_(source), index_(index), keys_(keys) {
    const Table& table = *source.table;
    choice_.residual_conditions = conditions;
    if (index == nullptr) return;
    path_.key_columns = index->columns;
    if (index->keyspace == table.keyspace) return;
    path_.index = index;
    if (!table.primary_key) return;
    path_.key_columns.insert(path_.key_columns.end(), table.primary_key->columns.begin(),
                             table.primary_key->columns.end());
  }

  ScanChoice Match(RequestedOrder order) && {
    const bool is_unique = index_ != nullptr && index_->is_unique;
    // The entry of a unique index has the primary key only if a column is NULL.
    const size_t column_count = is_unique ? index_->columns.size() : path_.key_columns.size();
    while (path_.equalities.size() < column_count && (MatchEquality() || MatchKeyList())) {
    }
    if (key_list_ != nullptr && std::ranges::all_of(unmatched_conjuncts_, &ExpressionList::empty))
      std::erase(choice_.residual_conditions, key_list_);
    if (path_.equalities.size() < column_count) MatchBounds(column_count);
    path_.is_point =
        is_unique && path_.equalities.size() == column_count && !Has(KeyEquality::Kind::kNull);
    MatchOrder(order);
    EstimateCost(order);
    return std::move(choice_);
  }

 private:
  KeyColumn GetKeyColumn(size_t position) const {
    if (path_.key_columns[position].IsExpression())
      return {.expression = StripOrderPreservingCasts(keys_[position])};
    return {source_.columns.begin + path_.key_columns[position].column_index};
  }

  bool Has(KeyEquality::Kind kind) const {
    return std::ranges::find(path_.equalities, kind, &KeyEquality::kind) != path_.equalities.end();
  }

  std::optional<KeyEquality> MatchEqualityKind(Expression& condition, KeyEquality::Kind kind) {
    const KeyColumn column = GetKeyColumn(path_.equalities.size());
    if (kind == KeyEquality::Kind::kValue) {
      Comparison comparison = Comparison::kNone;
      Expression* value = MatchComparison(condition, column, source_.columns, comparison);
      if (comparison == Comparison::kEqual) return KeyEquality{kind, value};
      if (Expression* constant = MatchBooleanTest(condition, column))
        return KeyEquality{kind, constant};
    } else if (kind == KeyEquality::Kind::kNull) {
      if (condition.kind == ExpressionKind::kIsNull && IsColumn(condition.arguments[0], column)) {
        return KeyEquality{kind};
      }
    } else if (condition.kind == ExpressionKind::kAnyElement && !Has(kind) &&
               condition.comparison == Comparison::kEqual && CanCompareEncodedKeys(&condition) &&
               IsColumn(condition.arguments[0], column) &&
               IsKeyValue(*condition.arguments[1], source_.columns)) {
      return KeyEquality{kind, condition.arguments[1]};
    }
    return std::nullopt;
  }

  // Returns a value, known before the execution, that a residual condition equates with the next
  // key column. A view and its reader can each have such a condition.
  Expression* FindConstantEquality() {
    for (Expression* condition : choice_.residual_conditions) {
      const auto equality = MatchEqualityKind(*condition, KeyEquality::Kind::kValue);
      if (equality && CanEvaluateBeforeExecution(equality->value) &&
          !CanRevealEvaluation(equality->value))
        return equality->value;
    }
    return nullptr;
  }

  bool MatchEquality() {
    ExpressionList& conditions = choice_.residual_conditions;
    for (const auto kind :
         {KeyEquality::Kind::kValue, KeyEquality::Kind::kAnyElement, KeyEquality::Kind::kNull}) {
      for (auto condition = conditions.begin(); condition != conditions.end(); ++condition) {
        if (const std::optional<KeyEquality> equality = MatchEqualityKind(**condition, kind)) {
          conditions.erase(condition);
          Expression* other_value =
              kind == KeyEquality::Kind::kValue ? FindConstantEquality() : nullptr;
          path_.equalities.push_back({kind, equality->value, other_value});
          return true;
        }
      }
    }
    return false;
  }

  // If each of `operands` has a conjunct that equates the next key column with a value, moves those
  // into the path.
  bool MatchListValues(std::vector<ExpressionList>& operands) {
    KeyEquality list{KeyEquality::Kind::kAnyElement};
    std::vector<ExpressionList::iterator> matches;
    for (ExpressionList& conjuncts : operands) {
      std::optional<KeyEquality> equality;
      matches.push_back(std::ranges::find_if(conjuncts, [&](Expression* conjunct) {
        equality = MatchEqualityKind(*conjunct, KeyEquality::Kind::kValue);
        return equality.has_value();
      }));
      if (!equality) return false;
      list.list_values.push_back(equality->value);
    }
    for (size_t index = 0; index < operands.size(); ++index) operands[index].erase(matches[index]);
    path_.equalities.push_back(std::move(list));
    return true;
  }

  // Matches a long OR of keys, such as `(a, b) IN (...)`, with the next key column.
  bool MatchKeyList() {
    if (key_list_ != nullptr) return MatchListValues(unmatched_conjuncts_);
    if (Has(KeyEquality::Kind::kAnyElement)) return false;
    for (Expression* condition : choice_.residual_conditions) {
      if (condition->kind != ExpressionKind::kOr ||
          condition->arguments.size() <= kMaximumScanUnionSize || !CanRepeatCheaply(condition))
        continue;
      unmatched_conjuncts_ = ListSatisfiableOperands(*condition);
      if (unmatched_conjuncts_.empty() || !MatchListValues(unmatched_conjuncts_)) continue;
      key_list_ = condition;
      return true;
    }
    return false;
  }

  // Returns true if the key range now enforces `condition`.
  bool MatchBound(Expression& condition, KeyColumn column) {
    if (condition.IsBuiltinCall("~~") && condition.arguments[0]->type.id == TypeId::kText &&
        IsColumn(condition.arguments[0], column) &&
        IsKeyValue(*condition.arguments[1], source_.columns)) {
      path_.like_pattern = condition.arguments[1];
      return false;
    }
    Comparison comparison = Comparison::kNone;
    Expression* value = MatchComparison(condition, column, source_.columns, comparison);
    if (value == nullptr || comparison == Comparison::kNotEqual) return false;
    KeyBound& bound = SatisfiesComparison(comparison, 1) ? path_.lower_bound : path_.upper_bound;
    if (bound.value != nullptr) return false;
    bound = {value, SatisfiesComparison(comparison, 0)};
    return true;
  }

  // Sets the missing bounds from a condition such as `timestamp_column > now()`.
  void MatchConvertedBound(const Expression& condition, KeyColumn column) {
    if (condition.kind != ExpressionKind::kCompare || condition.comparison == Comparison::kNotEqual)
      return;
    for (const int side : {0, 1}) {
      Expression* value = condition.arguments[1 - side];
      if (!IsConvertedDateTimeColumn(*condition.arguments[side], column) ||
          !IsKeyValue(*value, source_.columns))
        continue;
      const int greater_order = side == 0 ? 1 : -1;
      const KeyBound bound{value, /*is_inclusive=*/true, /*needs_conversion=*/true};
      if (!path_.lower_bound.value && !SatisfiesComparison(condition.comparison, -greater_order))
        path_.lower_bound = bound;
      if (!path_.upper_bound.value && !SatisfiesComparison(condition.comparison, greater_order))
        path_.upper_bound = bound;
    }
  }

  // If `condition` limits the key column `position` from below or from above, according to
  // `is_lower`, returns the limit.
  Expression* MatchLimit(Expression& condition, size_t position, bool is_lower,
                         Comparison& comparison) const {
    Expression* value =
        MatchComparison(condition, GetKeyColumn(position), source_.columns, comparison);
    const bool is_limit =
        value != nullptr && CanRepeat(value) && !SatisfiesComparison(comparison, is_lower ? -1 : 1);
    return is_limit ? value : nullptr;
  }

  // `conjuncts` limit the key column `position` by values.back(). Appends the limits of the next
  // columns for the rows at that limit. `(a, b) > (x, y)` is `a >= x AND (a > x OR b > y)`.
  void AppendNextLimits(const ExpressionList& conjuncts, size_t position, size_t column_count,
                        bool is_lower, ExpressionList& values) const {
    if (position + 1 == column_count) return;
    const bool is_next_lower = is_lower == (path_.key_columns[position].is_descending ==
                                            path_.key_columns[position + 1].is_descending);
    for (const Expression* disjunction : conjuncts) {
      if (disjunction->kind != ExpressionKind::kOr) continue;
      // The operands that a row at the limit can pass.
      ExpressionList operands = disjunction->arguments;
      std::erase_if(operands, [&](Expression* operand) {
        Comparison comparison = Comparison::kNone;
        const Expression* limit = MatchLimit(*operand, position, is_lower, comparison);
        return limit != nullptr && !SatisfiesComparison(comparison, 0) &&
               AreExpressionsEqual(*limit, *values.back());
      });
      if (operands.size() != 1) continue;
      ExpressionList next_conjuncts;
      AppendConjuncts(operands[0], next_conjuncts);
      for (Expression* condition : next_conjuncts) {
        // A comparison with NULL has been folded.
        if (condition->IsConstant() && condition->constant.IsNull())
          return values.push_back(condition);
        Comparison comparison = Comparison::kNone;
        Expression* limit = MatchLimit(*condition, position + 1, is_next_lower, comparison);
        if (limit == nullptr) continue;
        values.push_back(limit);
        return AppendNextLimits(next_conjuncts, position + 1, column_count, is_next_lower, values);
      }
    }
  }

  // Adds the limits that lower_bound and upper_bound cannot express.
  void MatchRowBounds(size_t column_count) {
    constexpr size_t kMaximumRowBoundCount = 8;
    const ExpressionList& conditions = choice_.residual_conditions;
    const size_t position = path_.equalities.size();
    for (Expression* condition : conditions) {
      for (const bool is_lower : {true, false}) {
        const KeyBound& bound = is_lower ? path_.lower_bound : path_.upper_bound;
        Comparison comparison = Comparison::kNone;
        ExpressionList values = {MatchLimit(*condition, position, is_lower, comparison)};
        if (values[0] == nullptr || bound.value == nullptr) continue;
        AppendNextLimits(conditions, position, column_count, is_lower, values);
        if (values.size() > 1 || values[0] != bound.value)
          path_.row_bounds.push_back({std::move(values), is_lower});
        if (path_.row_bounds.size() == kMaximumRowBoundCount) return;
      }
    }
  }

  void MatchBounds(size_t column_count) {
    const KeyColumn column = GetKeyColumn(path_.equalities.size());
    ExpressionList remaining;
    for (Expression* condition : choice_.residual_conditions) {
      if (!MatchBound(*condition, column)) remaining.push_back(condition);
    }
    MatchRowBounds(column_count);
    for (const Expression* condition : remaining) MatchConvertedBound(*condition, column);
    const auto is_not_null_test = [&](const Expression* condition) {
      return condition->kind == ExpressionKind::kNot &&
             condition->arguments[0]->kind == ExpressionKind::kIsNull &&
             IsColumn(condition->arguments[0]->arguments[0], column);
    };
    if (path_.index != nullptr && GetBoundCount() == 0 && path_.like_pattern == nullptr)
      path_.excludes_nulls = std::erase_if(remaining, is_not_null_test) > 0;
    choice_.residual_conditions = std::move(remaining);
  }

  bool IsFixed(size_t position) const {
    return position < path_.equalities.size() &&
           path_.equalities[position].kind != KeyEquality::Kind::kAnyElement;
  }

  bool IsFixedValue(Expression* value) const {
    if (path_.is_point && !Has(KeyEquality::Kind::kAnyElement) &&
        value->kind == ExpressionKind::kSlot && source_.columns.Contains(value->index)) {
      return true;
    }
    for (size_t position = 0; position < path_.equalities.size(); ++position) {
      if (IsFixed(position) && IsColumn(value, GetKeyColumn(position))) return true;
    }
    return value->IsConstant();
  }

  void MatchOrder(RequestedOrder order) {
    const size_t forward_count = CountOrderedKeys(order.keys, /*is_backward=*/false);
    const size_t count =
        std::max(forward_count, CountOrderedKeys(order.keys, /*is_backward=*/true));
    choice_.is_ordered = count == order.keys.size();
    if (!choice_.is_ordered && !order.has_bounded_sort) return;
    if (!choice_.is_ordered) choice_.presorted_key_count = count;
    path_.is_backward = count > forward_count;
  }

  // Returns how many leading `keys` are in the order of the scan, or 0 if those have fixed values.
  size_t CountOrderedKeys(std::span<const SortKey> keys, bool is_backward) const {
    size_t position = 0;
    size_t count = 0;
    for (const SortKey& key : keys) {
      if (IsFixedValue(key.value)) continue;
      while (IsFixed(position)) ++position;
      if (position == path_.key_columns.size() || !IsColumn(key.value, GetKeyColumn(position))) {
        return count;
      }
      const IndexColumn& column = path_.key_columns[position];
      const bool excludes_nulls =
          (!column.IsExpression() && source_.table->columns[column.column_index].is_not_null) ||
          position < path_.equalities.size() ||
          (position == path_.equalities.size() && (GetBoundCount() > 0 || path_.excludes_nulls));
      if ((column.is_descending != is_backward) != key.order.is_descending ||
          (!excludes_nulls &&
           (column.is_nulls_first != is_backward) != key.order.has_nulls_first)) {
        return count;
      }
      ++position;
      count = &key - keys.data() + 1;
    }
    return keys.size();
  }

  int GetBoundCount() const {
    return static_cast<int>(path_.lower_bound.value != nullptr) +
           static_cast<int>(path_.upper_bound.value != nullptr);
  }

  bool HasOnlyBooleanEqualities() const {
    return std::ranges::all_of(std::span(path_.key_columns).first(path_.equalities.size()),
                               [&](const IndexColumn& column) {
                                 return source_.table->GetKeyType(column).id == TypeId::kBool;
                               });
  }

  double EstimateScannedRowCount() const {
    double row_count = kAssumedTableRowCount;
    if (!path_.equalities.empty()) {
      // A condition on more columns is more selective, but never as much as a unique key.
      row_count = kFirstEqualityRowCount / std::pow(4, path_.equalities.size() - 1);
      if (GetBoundCount() > 0) row_count /= 1 + GetBoundCount();
      if (path_.equalities[0].kind == KeyEquality::Kind::kNull || HasOnlyBooleanEqualities())
        row_count *= kFirstEqualityRowCount;
    } else if (GetBoundCount() > 0) {
      row_count *= GetBoundCount() == 2 ? kClosedRangeSelectivity : kOpenRangeSelectivity;
    } else if (path_.like_pattern != nullptr) {
      row_count *= kOpenRangeSelectivity;
    }
    // Of two indexes that start with one column, a row comparison narrows the right one further.
    if (!path_.row_bounds.empty()) row_count *= kRowBoundSelectivity;
    if (index_ != nullptr && !index_->predicate.empty()) {
      row_count *= path_.equalities.empty() ? kPartialIndexSelectivity : 0.5;
    }
    row_count = path_.is_point ? 1 : row_count + kAssumedArraySize * kSecondaryIndexCostFactor;
    return Has(KeyEquality::Kind::kAnyElement) ? row_count * kAssumedArraySize : row_count;
  }

  void EstimateCost(RequestedOrder order) {
    // Most columns have few NULLs, so their exclusion alone does not make an index cheaper.
    const size_t filter_count = choice_.residual_conditions.size() + (path_.excludes_nulls ? 1 : 0);
    double scanned_row_count = EstimateScannedRowCount();
    choice_.estimate.row_count =
        std::max(1.0, scanned_row_count * EstimateSelectivity(filter_count));
    if ((choice_.is_ordered || choice_.presorted_key_count > 0) && order.has_limit &&
        !order.keys.empty()) {
      const double limit_row_count = kLimitedScanRowCount * static_cast<double>(1 + filter_count);
      // The small share of the whole range keeps a narrower range cheaper than a wider one.
      scanned_row_count = std::min(scanned_row_count, limit_row_count + scanned_row_count / 1000);
    }
    choice_.estimate.cost = scanned_row_count;
    if (path_.index != nullptr) choice_.estimate.cost *= kSecondaryIndexCostFactor;
    if (!choice_.is_ordered && (order.has_limit || !path_.equalities.empty())) {
      choice_.estimate.cost *= kSortCostFactor;
    }
  }

  const Source& source_;
  const Index* const index_;

  const std::span<Expression* const> keys_;          // IndexExpressions::keys.
  Expression* key_list_ = nullptr;                   // The OR that MatchKeyList has matched.
  std::vector<ExpressionList> unmatched_conjuncts_;  // Of each of its operands.
  ScanChoice choice_;
  AccessPath& path_ = choice_.path;
};

// `side` is the index of the argument of `condition` that is the indexed value.
std::optional<TokenOperator> MatchTokenOperator(const Expression& condition, int side,
                                                TokenScheme scheme) {
  const auto is_operator = [&](std::string_view name) {
    return side == 0 && condition.IsBuiltinCall(name);
  };
  const bool is_equality =
      condition.kind == ExpressionKind::kCompare && condition.comparison == Comparison::kEqual;
  if (scheme == TokenScheme::kTrigrams && (is_operator("~~") || is_operator("~~*")))
    return TokenOperator::kLike;
  if (scheme == TokenScheme::kTrigrams || scheme == TokenScheme::kWholeValue)
    return is_equality ? std::optional(TokenOperator::kEquals) : std::nullopt;
  if (condition.IsBuiltinCall(side == 0 ? "@>" : "<@")) return TokenOperator::kContains;
  if (scheme == TokenScheme::kElements && condition.IsBuiltinCall("&&"))
    return TokenOperator::kOverlaps;
  if (scheme == TokenScheme::kElements && is_equality) return TokenOperator::kEquals;
  if (scheme != TokenScheme::kJsonPathsAndNames) return std::nullopt;
  if (is_operator("?") || is_operator("?&")) return TokenOperator::kHasAllNames;
  return is_operator("?|") ? std::optional(TokenOperator::kHasAnyName) : std::nullopt;
}

// The result has no token_conditions if the index is of no use.
ScanChoice MatchInvertedIndex(const Source& source, const Index& index,
                              const ExpressionList& conditions, std::span<Expression* const> keys,
                              RequestedOrder order) {
  ScanChoice choice{.path = {.index = &index, .key_columns = index.columns},
                    .residual_conditions = conditions,
                    .is_ordered = order.keys.empty()};
  for (size_t position = 0; position < index.columns.size(); ++position) {
    const IndexColumn& column = index.columns[position];
    const KeyColumn key{
        source.columns.begin + column.column_index,
        column.IsExpression() ? StripOrderPreservingCasts(keys[position]) : nullptr};
    for (Expression* condition : conditions) {
      if (condition->arguments.size() != 2) continue;
      for (const int side : {0, 1}) {
        const auto token_operator =
            MatchTokenOperator(*condition, side, GetTokenScheme(*source.table, column));
        Expression* operand = condition->arguments[1 - side];
        if (token_operator && IsColumn(condition->arguments[side], key) && CanRepeat(operand) &&
            IsKeyValue(*operand, source.columns) && CanCompareEncodedKeys(condition))
          choice.path.token_conditions.push_back({position, *token_operator, operand});
      }
    }
  }
  // It ranks after the equality of an ordered index, and before its ranges.
  constexpr double kRowCount = 4 * kFirstEqualityRowCount;
  choice.estimate = {std::max(1.0, kRowCount * EstimateSelectivity(conditions.size() - 1)),
                     kRowCount * kSecondaryIndexCostFactor};
  return choice;
}

}  // namespace

double EstimateSelectivity(size_t condition_count) {
  return std::pow(0.2, static_cast<double>(std::min<size_t>(condition_count, 4)));
}

Expression* MatchSlotComparison(Expression& condition, SlotIndex slot, SlotRange row,
                                Comparison& comparison) {
  return MatchComparison(condition, {slot}, row, comparison);
}

PartitionSelection SelectPartitions(const Source& source, const ExpressionList& conditions,
                                    RequestedOrder order, const ScanChoice& scan) {
  const Table& table = *source.table;
  if (!table.IsPartitioned()) return {};
  const Index key{.keyspace = table.keyspace, .columns = {{table.partition_column_index}}};
  ExpressionList repeatable_conditions;
  std::ranges::copy_if(conditions, std::back_inserter(repeatable_conditions), CanRepeat);
  const auto merge_keys =
      order.keys.first(scan.is_ordered ? order.keys.size() : scan.presorted_key_count);
  ExpressionList initial_conditions = repeatable_conditions;
  std::erase_if(initial_conditions, [&](Expression* condition) {
    return !std::ranges::all_of(condition->arguments, [&](Expression* operand) {
      return ReadsSlotIn(*operand, source.columns) || CanEvaluateBeforeExecution(operand);
    });
  });
  return {IndexMatcher(source, &key, repeatable_conditions).Match({}).path,
          IndexMatcher(source, &key, initial_conditions).Match({}).path,
          {merge_keys.begin(), merge_keys.end()}};
}

bool IsCoveringPath(const Source& source, const AccessPath& path,
                    absl::FunctionRef<bool(SlotIndex)> is_read) {
  if (path.index == nullptr || source.HasKeySlots() || path.index->HasExpression() ||
      path.index->IsInverted())
    return false;
  for (int index = 0; index < source.columns.GetSize(); ++index) {
    const bool is_in_key =
        IsKeyEncodingLossless(source.table->columns[index].type.id) &&
        std::ranges::count(path.key_columns, index, &IndexColumn::column_index) > 0;
    if (!is_in_key && is_read(source.columns.begin + index)) return false;
  }
  return true;
}

std::vector<ScanChoice> ListAccessPaths(const Source& source, const ExpressionList& conditions,
                                        std::span<const IndexExpressions> indexes,
                                        RequestedOrder order) {
  const Table& table = *source.table;
  std::vector<ScanChoice> choices;
  choices.push_back(
      IndexMatcher(source, table.primary_key ? &*table.primary_key : nullptr, conditions)
          .Match(order));
  for (size_t position = 0; position < table.indexes.size(); ++position) {
    Expression* predicate = indexes[position].predicate;
    if (!table.indexes[position].is_valid || table.indexes[position].is_newer_than_snapshot ||
        (predicate != nullptr && !ImpliesPredicate(conditions, *predicate)) ||
        HasOutdatedEntries(table.indexes[position]) || indexes[position].depends_on_text_styles ||
        !indexes[position].matches_binding || indexes[position].has_newer_partition_index) {
      continue;
    }
    if (table.indexes[position].IsInverted()) {
      ScanChoice choice = MatchInvertedIndex(source, table.indexes[position], conditions,
                                             indexes[position].keys, order);
      // Its cursors must share one snapshot.
      if (!choice.path.token_conditions.empty() && !source.reads_latest)
        choices.push_back(std::move(choice));
      continue;
    }
    choices.emplace_back() =
        IndexMatcher(source, &table.indexes[position], conditions, indexes[position].keys)
            .Match(order);
  }
  return choices;
}

}  // namespace tallydb::sql
