#include "sql/planner/lateral_order.h"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "base/fiber.h"
#include "sql/analyzer/properties.h"

namespace tallydb::sql {
namespace {

using InputSet = boost::dynamic_bitset<>;

bool IsWrittenSource(const AnalyzedStatement& statement, const Source& source) {
  return std::ranges::any_of(statement.queries, [&](const Query& query) {
    return query.modification && query.modification->target == &source;
  });
}

// Divides the inputs of a join, which it identifies by their indexes, into the stages of a
// LateralOrder.
class StageAssigner {
 public:
  StageAssigner(PlanBuilder& planner, std::span<Source* const> inputs, size_t semi_join_count,
                const ExpressionList& conditions)
      : planner_(planner),
        inputs_(inputs),
        first_semi_join_index_(inputs.size() - semi_join_count),
        conditions_(conditions) {
    for (const Expression* condition : conditions) {
      links_.push_back(SelectInputs(
          [&](size_t index) { return ReadsSlotIn(*condition, inputs[index]->extent); }));
    }
    for (size_t index = 0; index < inputs.size(); ++index) {
      InputSet required = InputSet(inputs.size()).set(index);
      for (size_t other = 0; other < index; ++other) {
        if (DependsOn(*inputs[index], inputs[other]->extent)) required |= requirements_[other];
      }
      links_.push_back(required);
      requirements_.push_back(std::move(required));
    }
  }

  // `items` are the lateral items with side effects. Returns the stage of each input.
  std::vector<int> AssignStages(InputSet items) {
    // The target of an UPDATE or DELETE has no written position.
    const bool has_target =
        IsWrittenSource(planner_.GetStatementBuilder().GetStatement(), *inputs_[0]);
    while (items.any()) {
      YieldIfTimeSliceExpired();
      const size_t item = items.find_first();
      const InputSet available =
          SelectInputs([&](size_t index) { return !requirements_[index].intersects(items); });
      const InputSet earlier =
          SelectInputs([&](size_t index) { return index < item && (index > 0 || !has_target); });
      const InputSet required = assigned_ | (requirements_[item] & available);
      InputSet driving = AddUniqueInputs(AddLinkedInputs(required, assigned_ | earlier), available);
      // If a later input selects the rows, an earlier table would only repeat them.
      if (AddLinkedInputs(driving, available) != driving) {
        const InputSet tables =
            SelectInputs([&](size_t index) { return inputs_[index]->kind == SourceKind::kTable; });
        driving =
            AddUniqueInputs(AddLinkedInputs(required, required | (earlier - tables)), available);
      }
      AddStage(driving);
      // An input that is joined only with a result of `items` would form a cross product here.
      const InputSet filtering = AddLinkedInputs(assigned_, available);
      AddStage(~AddLinkedInputs(~available, ~InputSet(inputs_.size()), &filtering));
      AddStage(requirements_[item]);
      items.reset(item);
    }
    AddStage(~assigned_);
    return stages_;
  }

 private:
  InputSet SelectInputs(absl::FunctionRef<bool(size_t)> is_selected) const {
    InputSet selected(inputs_.size());
    for (size_t index = 0; index < inputs_.size(); ++index) selected[index] = is_selected(index);
    return selected;
  }

  // Returns the closure of `members` under the links within `scope`, without adding `excluded`.
  InputSet AddLinkedInputs(InputSet members, const InputSet& scope,
                           const InputSet* excluded = nullptr) const {
    for (size_t count = 0; std::exchange(count, members.count()) != members.count();) {
      for (const InputSet& link : links_) {
        if (link.intersects(members) && link.is_subset_of(scope))
          members |= excluded != nullptr ? link - *excluded : link;
      }
    }
    return members;
  }

  // Adds those of `candidates` that have at most one row for each row of `members`.
  InputSet AddUniqueInputs(InputSet members, const InputSet& candidates) const {
    for (size_t count = 0; std::exchange(count, members.count()) != members.count();) {
      for (size_t index = 0; index < inputs_.size(); ++index) {
        if (candidates[index] && !members[index])
          members[index] = IsUniqueInput(index, InputSet(members).set(index));
      }
    }
    return members;
  }

  bool IsUniqueInput(size_t input_index, const InputSet& scope) const {
    const bool is_semi_join = input_index >= first_semi_join_index_;
    ExpressionList conditions;
    for (size_t index = 0; index < conditions_.size(); ++index) {
      if (!links_[index][input_index]) continue;
      if (links_[index].is_subset_of(scope)) {
        conditions.push_back(conditions_[index]);
      } else if (is_semi_join) {
        return false;
      }
    }
    return requirements_[input_index].is_subset_of(scope) &&
           (is_semi_join || planner_.IsUniqueLookup(*inputs_[input_index], conditions));
  }

  // Includes the inputs to which `members` refer, so that some order satisfies every stage.
  void AddStage(InputSet members) {
    for (size_t index = 0; index < inputs_.size(); ++index) {
      if (members[index]) members |= requirements_[index];
    }
    ++stage_count_;
    for (size_t index = 0; index < inputs_.size(); ++index) {
      if (members[index] && !assigned_.test_set(index)) stages_[index] = stage_count_;
    }
  }

  PlanBuilder& planner_;
  const std::span<Source* const> inputs_;
  const size_t first_semi_join_index_;
  const ExpressionList& conditions_;
  // For each input: itself, and the inputs to which it refers directly or indirectly.
  std::vector<InputSet> requirements_;
  std::vector<InputSet> links_;  // The inputs of each of conditions_, followed by requirements_.
  InputSet assigned_{inputs_.size()};
  std::vector<int> stages_ = std::vector<int>(inputs_.size());
  int stage_count_ = 0;
};

}  // namespace

bool DependsOn(const Source& source, SlotRange range) {
  const auto reads = [&](const Expression* expression) {
    return expression != nullptr && ReadsSlotIn(*expression, range);
  };
  const auto query_reads = [&](const Query* query) {
    return std::ranges::any_of(query->outer_slots,
                               [&](SlotIndex slot) { return range.Contains(slot); });
  };
  if (source.IsJoin()) {
    return reads(source.condition) || DependsOn(*source.left, range) ||
           DependsOn(*source.right, range);
  }
  return std::ranges::any_of(source.subqueries, query_reads) ||
         std::ranges::any_of(
             source.calls,
             [&](const SetCall& call) { return std::ranges::any_of(call.arguments, reads); }) ||
         (source.kind == SourceKind::kValues &&
          std::ranges::any_of(source.rows, [&](const ExpressionList& row) {
            return std::ranges::any_of(row, reads);
          }));
}

bool HasLateralSideEffects(const Source& source, SlotRange range) {
  if (!source.IsJoin()) return HasSideEffects(source) && DependsOn(source, range);
  return HasLateralSideEffects(*source.left, range) || HasLateralSideEffects(*source.right, range);
}

LateralOrder::LateralOrder(PlanBuilder& planner, std::span<Source* const> inputs,
                           size_t semi_join_count, const ExpressionList& conditions) {
  if (inputs.size() == 1) return;
  InputSet items(inputs.size());
  for (size_t index = 0; index < inputs.size() - semi_join_count; ++index) {
    items[index] =
        HasSideEffects(*inputs[index]) && std::ranges::any_of(inputs, [&](const Source* other) {
          return HasLateralSideEffects(*inputs[index], other->extent);
        });
  }
  if (items.none()) return;
  const std::vector<int> stages =
      StageAssigner(planner, inputs, semi_join_count, conditions).AssignStages(std::move(items));
  for (size_t index = 0; index < inputs.size(); ++index) stages_[inputs[index]] = stages[index];
}

bool LateralOrder::MustWait(const Source& input, std::span<Source* const> remaining_inputs) const {
  const auto entry = stages_.find(&input);
  return entry != stages_.end() && std::ranges::any_of(remaining_inputs, [&](const Source* other) {
           return stages_.at(other) < entry->second;
         });
}

}  // namespace tallydb::sql
