#include "sql/executor/deferred_increment.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <array>

#include "sql/executor/constraint_checks.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

// More than the number of transactions that can have a deferred update of one row.
constexpr int64_t kMarginFactor = 65536;

using ValueArray = absl::FixedArray<Value, 16>;

// Outlives its statement, so it owns its operands and parameters, and shares the plan.
class DeferredIncrement final : public DeferredUpdate {
 public:
  DeferredIncrement(const StatementPlan& plan, const RowAccessPlan& node,
                    std::span<const Value> operands, std::span<const Value> parameters)
      : plan_(plan.shared_from_this()),
        increments_(node.increments),
        conditions_(node.conditions),
        target_slots_(node.query->modification->target->columns),
        rules_(*node.query->modification->rules),
        evaluator_(std::max(rules_.row_slots.end, target_slots_.end), plan.cache_count) {
    AppendRow(operands_, operands);
    if (conditions_.empty()) return;
    for (const Value& parameter : parameters)
      parameters_.push_back(parameter.CopyTo(evaluator_.GetExecutionArena()));
    evaluator_.SetParameters(parameters_);
  }

  Status ComputeValue(std::string_view current_value, std::string& new_value) override {
    ValueArray row(rules_.table->columns.size());
    if (!conditions_.empty()) {
      RETURN_IF_ERROR(DecodeTableRow(*rules_.table, current_value, row));
      if (!PassesConditions(row)) {
        return MakeError(StatusCode::kSerializationFailure,
                         "could not serialize access due to concurrent update");
      }
    }
    RETURN_IF_ERROR(ComputeRow(current_value, /*factor=*/1, row));
    new_value.clear();
    AppendRow(new_value, row);
    return {};
  }

  // The constraints and conditions allow an interval, so every factor between the two that are
  // tried passes too.
  bool HasMargin(std::string_view current_value) override {
    ValueArray row(rules_.table->columns.size());
    return ComputeRow(current_value, /*factor=*/0, row).IsOk() && PassesConditions(row) &&
           ComputeRow(current_value, kMarginFactor, row).IsOk() && PassesConditions(row);
  }

 private:
  bool PassesConditions(std::span<const Value> row) {
    if (conditions_.empty()) return true;
    std::ranges::copy(row, evaluator_.GetSlots(target_slots_).begin());
    const Result<bool> is_match = evaluator_.TestConditions(conditions_);
    return is_match.IsOk() && *is_match;
  }

  Status AddOperand(const Increment& increment, Value operand, int64_t factor, Value& column) {
    if (column.IsNull()) return {};
    EvaluationContext& context = evaluator_.GetContext();
    const bool is_integer = operand.GetType() == TypeId::kInt8;
    if (factor != 1) {
      const std::array factors = {
          operand, is_integer ? Value::MakeInt8(factor) : Value::MakeNumeric(factor)};
      RETURN_IF_ERROR(increment.multiply(context, factors, operand));
    }
    const std::array terms = {column.WithType(operand.GetType()), operand};
    RETURN_IF_ERROR(increment.combine(context, terms, column));
    const Type type = rules_.table->columns[increment.column_index].type;
    if (type == Type{column.GetType()}) return {};
    return CastValue(context, column, type, CastContext::kAssignment, column);
  }

  Status ComputeRow(std::string_view current_value, int64_t factor, std::span<Value> row) {
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(DecodeTableRow(*rules_.table, current_value, row));
    std::string_view operands = operands_;
    for (const Increment& increment : increments_) {
      Value operand;
      ReadRowValue(operands, operand);
      if (increment.combine == nullptr) {
        row[increment.column_index] = operand;
      } else {
        RETURN_IF_ERROR(AddOperand(increment, operand, factor, row[increment.column_index]));
      }
    }
    return CheckRowConstraints(rules_, row, evaluator_);
  }

  const std::shared_ptr<const StatementPlan> plan_;
  const std::vector<Increment>& increments_;
  const ExpressionList& conditions_;
  const SlotRange target_slots_;  // Read by conditions_.
  const WriteRules& rules_;
  std::string operands_;           // Encoded; one for each increment.
  Arena arena_;                    // For one computation of the row.
  std::vector<Value> parameters_;  // Empty without conditions_.
  Evaluator evaluator_;
};

}  // namespace

Result<bool> TryDeferIncrements(const RowAccessPlan& node, Execution& execution,
                                std::string_view key) {
  ValueArray operands(node.increments.size());
  for (size_t index = 0; index < operands.size(); ++index) {
    const Increment& increment = node.increments[index];
    // The ordinary path reports an error only if the row exists.
    if (!execution.GetEvaluator().Evaluate(*increment.value, operands[index]).IsOk() ||
        (increment.combine != nullptr && operands[index].IsNull())) {
      return false;
    }
  }
  return execution.GetStatement().TryDeferUpdate(key, [&]() -> std::unique_ptr<DeferredUpdate> {
    return std::make_unique<DeferredIncrement>(execution.GetPlan(), node, operands,
                                               execution.GetEvaluator().GetParameters());
  });
}

}  // namespace tallydb::sql
