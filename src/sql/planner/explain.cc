#include "sql/planner/explain.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "base/fiber.h"
#include "sql/names/virtual_table.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

class PlanPrinter {
 public:
  PlanPrinter(const StatementPlan& plan, const PlanProfile& profile)
      : plan_(plan), profile_(profile) {}

  // Returns the main plan, and then the common tables and subqueries.
  std::vector<ExplainedNode> ExplainPlans() && {
    std::vector<ExplainedNode> roots = {ExplainNode(plan_.GetPlan(*plan_.statement.root))};
    for (const CommonTable& table : plan_.statement.common_tables) {
      if (plan_.query_plans[table.query->index] == nullptr) continue;
      roots.emplace_back(ExplainNode(plan_.GetPlan(*table.query))).subplan_name =
          "CTE " + table.name;
    }
    for (size_t index = 0; index < subqueries_.size(); ++index) {
      roots.emplace_back(ExplainNode(plan_.GetPlan(*subqueries_[index]))).subplan_name =
          fmt::format("SubPlan {}", index + 1);
    }
    return roots;
  }

 private:
  std::string FormatList(const ExpressionList& expressions, std::string_view separator) {
    std::vector<std::string> texts;
    for (const Expression* expression : expressions) texts.push_back(Format(*expression));
    return absl::StrJoin(texts, std::string(separator));
  }

  std::string FormatCall(std::string_view name, const ExpressionList& arguments) {
    if (absl::ascii_isalpha(name[0]))
      return fmt::format("{}({})", name, FormatList(arguments, ", "));
    if (arguments.size() == 1) return fmt::format("({} {})", name, Format(*arguments[0]));
    return "(" + FormatList(arguments, fmt::format(" {} ", name)) + ")";
  }

  std::string FormatSlot(SlotIndex index) const {
    const SlotDescription& slot = plan_.statement.slots[index];
    return slot.relation_name.empty() ? slot.name : slot.relation_name + "." + slot.name;
  }

  static std::string FormatConstant(const Value& value) {
    if (value.IsNull()) return "NULL";
    if (value.GetType() == TypeId::kBool) return value.GetBool() ? "true" : "false";
    const bool is_number = GetTypeCategory(value.GetType()) == 'N';
    return is_number ? FormatValue(value) : QuoteLiteral(FormatValue(value));
  }

  std::string FormatSubquery(const Query& query) {
    if (std::ranges::find(subqueries_, &query) == subqueries_.end()) subqueries_.push_back(&query);
    return fmt::format("(SubPlan {})",
                       std::ranges::find(subqueries_, &query) - subqueries_.begin() + 1);
  }

  std::string Format(const Expression& expression) {
    if (IsStackNearlyFull()) return "...";
    const ExpressionList& arguments = expression.arguments;
    switch (expression.kind) {
      case ExpressionKind::kConstant:
        return FormatConstant(expression.constant);
      case ExpressionKind::kParameter:
        return fmt::format("${}", expression.index + 1);
      case ExpressionKind::kSlot:
        return FormatSlot(expression.index);
      case ExpressionKind::kCall:
        return FormatCall(expression.name, arguments);
      case ExpressionKind::kCompare:
        return FormatCall(GetComparisonName(expression.comparison), arguments);
      case ExpressionKind::kCast:
        return Format(*arguments[0]) + "::" + FormatType(expression.type);
      case ExpressionKind::kAnd:
        return "(" + FormatList(arguments, " AND ") + ")";
      case ExpressionKind::kOr:
        return "(" + FormatList(arguments, " OR ") + ")";
      case ExpressionKind::kNot:
        return "(NOT " + Format(*arguments[0]) + ")";
      case ExpressionKind::kIsNull:
        return "(" + Format(*arguments[0]) + " IS NULL)";
      case ExpressionKind::kIsTrue:
        return "(" + Format(*arguments[0]) + " IS TRUE)";
      case ExpressionKind::kIsDistinct:
        return "(" + FormatList(arguments, " IS DISTINCT FROM ") + ")";
      case ExpressionKind::kCase:
        return FormatCall("CASE", arguments);
      case ExpressionKind::kCoalesce:
        return FormatCall("COALESCE", arguments);
      case ExpressionKind::kExtremum:
        return FormatCall(expression.comparison == Comparison::kLess ? "LEAST" : "GREATEST",
                          arguments);
      case ExpressionKind::kArray:
        return "ARRAY[" + FormatList(arguments, ", ") + "]";
      case ExpressionKind::kSubscript:
        return FormatList(arguments, "[") + "]";
      case ExpressionKind::kAnyElement:
        return "(" + FormatList(arguments, fmt::format(" {} ANY ", expression.name)) + ")";
      case ExpressionKind::kAllElements:
        return "(" + FormatList(arguments, fmt::format(" {} ALL ", expression.name)) + ")";
      case ExpressionKind::kLet:
        return "(LET operand = " + FormatList(arguments, " IN ") + ")";
      case ExpressionKind::kOperand:
        return "operand";
      case ExpressionKind::kCached:
        return Format(*arguments[0]);
      case ExpressionKind::kExistsSubquery:
        return "EXISTS " + FormatSubquery(*expression.subquery);
      case ExpressionKind::kAnySubquery:
        return Format(*arguments[0]) + " FOR ANY " + FormatSubquery(*expression.subquery);
      case ExpressionKind::kScalarSubquery:
      case ExpressionKind::kArraySubquery:
        break;
    }
    return FormatSubquery(*expression.subquery);
  }

  std::string FormatKeys(std::span<const SortKey> keys) {
    std::vector<std::string> texts;
    for (const SortKey& key : keys) {
      std::string& text = texts.emplace_back(Format(*key.value));
      if (key.order.is_descending) text += " DESC";
      if (key.order.has_nulls_first != key.order.is_descending) {
        text += key.order.has_nulls_first ? " NULLS FIRST" : " NULLS LAST";
      }
    }
    return absl::StrJoin(texts, ", ");
  }

  std::vector<std::string> FormatIndexConditions(const Table& table, const AccessPath& access) {
    std::vector<std::string> texts;
    const auto add = [&](size_t position, std::string_view relation, const Expression* value) {
      const IndexColumn& column = access.key_columns[position];
      texts.push_back(
          (column.IsExpression() ? column.expression : table.columns[column.column_index].name) +
          " " + std::string(relation) + (value == nullptr ? "" : " " + Format(*value)));
    };
    constexpr std::string_view kRelations[] = {"=", "= ANY", "IS NULL"};  // By KeyEquality::Kind.
    size_t position = 0;
    for (const KeyEquality& equality : access.equalities) {
      add(position++, kRelations[static_cast<size_t>(equality.kind)], equality.value);
      if (!equality.list_values.empty())
        texts.back() += fmt::format(" ({} keys)", equality.list_values.size());
    }
    if (const KeyBound& bound = access.lower_bound; bound.value != nullptr) {
      add(position, bound.is_inclusive ? ">=" : ">", bound.value);
    }
    if (const KeyBound& bound = access.upper_bound; bound.value != nullptr) {
      add(position, bound.is_inclusive ? "<=" : "<", bound.value);
    }
    for (const RowBound& bound : access.row_bounds) {
      std::vector<std::string> values;
      for (const Expression* value : bound.values) values.push_back(Format(*value));
      add(position,
          fmt::format("{} ({})", bound.is_lower ? "FROM" : "TO", absl::StrJoin(values, ", ")),
          nullptr);
    }
    if (access.like_pattern != nullptr) add(position, "LIKE", access.like_pattern);
    if (access.excludes_nulls) add(position, "IS NOT NULL", nullptr);
    constexpr std::string_view kTokenOperators[] = {"@>", "&&", "?&", "?|", "LIKE", "="};
    for (const TokenCondition& condition : access.token_conditions)
      add(condition.position, kTokenOperators[static_cast<size_t>(condition.token_operator)],
          condition.operand);
    return texts;
  }

  std::string DescribePartitions(const TableScanPlan& node) {
    if (!node.source->table->IsPartitioned()) return "";
    const std::vector<std::string> conditions =
        FormatIndexConditions(*node.source->table, node.partitions.pruning);
    return fmt::format(" (partitions: {})",
                       conditions.empty() ? "all" : absl::StrJoin(conditions, " AND "));
  }

  std::string DescribeTableScan(const TableScanPlan& node) {
    const Table& table = *node.source->table;
    const AccessPath& access = node.access;
    const std::string relation =
        node.source->alias == table.name ? table.name : table.name + " " + node.source->alias;
    const std::string_view direction = access.is_backward ? " Backward" : "";
    const std::vector<std::string> conditions = FormatIndexConditions(table, access);
    if (access.index == nullptr && conditions.empty()) {
      return fmt::format("Table Scan{} on {}", direction, relation);
    }
    return fmt::format("Index {}{}{} using {} on {}{}{}", access.is_covering ? "Only " : "",
                       access.is_point ? "Lookup" : "Scan", direction,
                       access.index != nullptr ? access.index->name : table.primary_key->name,
                       relation, conditions.empty() ? "" : ": ",
                       absl::StrJoin(conditions, " AND "));
  }

  std::string DescribeAggregate(const AggregatePlan& node) {
    std::string text = node.aggregates.empty() ? "Distinct" : "Aggregate";
    if (node.is_streamed) text = "Streamed " + text;
    if (node.is_input_sorted) text = "Sorted " + text;
    std::string_view separator = ": ";
    for (const AggregateCall& call : node.aggregates) {
      text += std::string(std::exchange(separator, ", ")) + FormatCall(call.name, call.arguments);
    }
    separator = " by ";
    for (const GroupKey& key : node.group_keys) {
      text += std::string(std::exchange(separator, ", ")) + Format(*key.value);
    }
    return text;
  }

  static std::string DescribeModification(const PlanNode& node) {
    const Modification& modification = *node.As<ModifyPlan>().query->modification;
    const PlanNode& input = *node.inputs[0];
    const auto& update = input.Is<LockRowsPlan>() && input.As<LockRowsPlan>().commuting_update
                             ? input.As<LockRowsPlan>().commuting_update
                             : node.As<ModifyPlan>().commuting_update;
    const bool is_commutative = update && update->has_escrow_rows;
    std::string_view verb = modification.command == CommandKind::kInsert ? "Insert" : "Update";
    if (modification.command == CommandKind::kDelete) verb = "Delete";
    if (modification.command == CommandKind::kMerge) verb = "Merge";
    return fmt::format("{} on {}{}", verb, modification.target->table->name,
                       is_commutative ? " (commutative)" : "");
  }

  static std::string DescribeStoredRowScan(const Source& source) {
    if (source.kind == SourceKind::kVirtualTable)
      return "System Scan on " + source.virtual_table->name;
    return (source.kind == SourceKind::kCommonTable ? "CTE Scan on " : "Working Table Scan on ") +
           source.common_table->name;
  }

  std::string DescribeNode(const PlanNode& node) {
    return VisitPayload(
        node,
        [](const ValuesPlan& plan) {
          return plan.source == nullptr
                     ? "Single Row"
                     : fmt::format("Values Scan: {} rows", plan.source->rows.size());
        },
        [&](const TableScanPlan& plan) {
          return DescribeTableScan(plan) + DescribePartitions(plan);
        },
        [](const StoredRowScanPlan& plan) { return DescribeStoredRowScan(*plan.source); },
        [](const VirtualRangeScanPlan& plan) {
          const bool has_range =
              plan.lower_bound || plan.upper_bound || plan.like_pattern || plan.elements;
          return (has_range ? "System Range Scan on " : "System Scan on ") +
                 plan.source->virtual_table->name;
        },
        [&](const FunctionScanPlan& plan) {
          return "Function Scan: " + FormatCall(plan.calls[0].name, plan.calls[0].arguments);
        },
        [](const RecursiveUnionPlan&) { return std::string("Recursive Union"); },
        [](const AppendPlan&) { return std::string("Append"); },
        [](const InvocationPlan&) { return std::string("Invocation"); },
        [](const RowNumberPlan&) { return std::string("Row Number"); },
        [](const MemoizePlan&) { return std::string("Memoize"); },
        [&](const FilterPlan& plan) { return "Filter: " + FormatList(plan.conditions, " AND "); },
        [&](const ProjectPlan& plan) { return "Project: " + FormatList(plan.values, ", "); },
        [](const JoinPlan& plan) { return std::string(plan.is_left_join ? "Left Join" : "Join"); },
        [&](const FullJoinPlan& plan) {
          return "Full Join: " + FormatList(plan.conditions, " AND ");
        },
        [&](const HashLookupPlan& plan) {
          if (plan.caches_runs)
            return plan.keys.empty() ? "Run Cache" : "Run Cache by " + FormatKeys(plan.keys);
          if (node.inputs.size() > 1) return "Adaptive Lookup by " + FormatKeys(plan.keys);
          return plan.keys.empty() ? "Materialize" : "Hash Lookup by " + FormatKeys(plan.keys);
        },
        [&](const AggregatePlan& plan) { return DescribeAggregate(plan); },
        [&](const SortPlan& plan) {
          if (plan.presorted_key_count > 0) return "Incremental Sort by " + FormatKeys(plan.keys);
          return (plan.bound.limit == nullptr ? "Sort by " : "Top-N Sort by ") +
                 FormatKeys(plan.keys);
        },
        [&](const WindowPlan& plan) {
          return "Window: " + FormatCall(plan.window.call.name, plan.window.call.arguments);
        },
        [&](const UniquePlan& plan) { return "Unique by " + FormatKeys(plan.keys); },
        [](const LimitPlan&) { return std::string("Limit"); },
        [&](const LockRowsPlan& plan) {
          return plan.has_filter ? "Lock Rows: " + FormatList(plan.conditions, " AND ")
                                 : "Lock Rows";
        },
        [&](const ModifyPlan&) { return DescribeModification(node); });
  }

  ExplainedNode ExplainNode(const PlanNode& node) {
    const auto is_slot = [](const Expression* value) {
      return value->kind == ExpressionKind::kSlot;
    };
    if (node.Is<InvocationPlan>() || node.Is<RowNumberPlan>() ||
        (node.Is<ProjectPlan>() && std::ranges::all_of(node.As<ProjectPlan>().values, is_slot))) {
      return ExplainNode(*node.inputs[0]);
    }
    ExplainedNode result{.description = DescribeNode(node)};
    if (plan_.explains_estimates && plan_.has_estimates)
      result.estimated_row_count = std::max(1.0, node.estimated_row_count);
    if (const auto entry = profile_.find(&node); entry != profile_.end())
      result.profile = entry->second;
    if (node.Is<TableScanPlan>()) result.table_name = node.As<TableScanPlan>().source->table->name;
    // Registers the subqueries of the expressions that the line omits.
    VisitNodeExpressions(node, [&](const Expression& expression) {
      if (ContainsSubquery(expression)) Format(expression);
    });
    for (const PlanNode* input : node.inputs) result.inputs.push_back(ExplainNode(*input));
    return result;
  }

  const StatementPlan& plan_;
  const PlanProfile& profile_;
  std::vector<const Query*> subqueries_;
};

}  // namespace

std::vector<ExplainedNode> ExplainPlan(const StatementPlan& plan, const PlanProfile& profile) {
  return PlanPrinter(plan, profile).ExplainPlans();
}

}  // namespace tallydb::sql
