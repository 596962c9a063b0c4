#include "sql/executor/planning_decisions.h"

#include <absl/hash/hash.h>

namespace tallydb::sql {
namespace {

// After this many decisions, all further calls of one query share one. Both limits give 4 MB.
constexpr size_t kMaximumCallDecisionCount = 100'000;
constexpr size_t kMaximumDecisionCount = 110'000;
// A loop can pass the same large array to each execution.
constexpr size_t kHashedPrefixBytes = 256;

size_t HashCall(const StatementPlan& plan, std::span<const Value> parameters) {
  size_t hash = plan.id;
  for (const int index : plan.parameter_indexes) {
    const Value& value = parameters[index];
    hash = value.HasBytes() ? absl::HashOf(hash, value.GetBytes().substr(0, kHashedPrefixBytes))
                            : absl::HashOf(hash, value.IsNull() ? 0 : value.GetInteger());
  }
  return hash;
}

}  // namespace

PlanningDecision PlanningDecisions::RepeatOrStore(const StatementPlan& plan,
                                                  std::span<const Value> parameters,
                                                  const PlanningDecision& proposed) {
  const size_t call_hash = HashCall(plan, parameters);
  if (const auto entry = decisions_.find(call_hash); entry != decisions_.end())
    return entry->second;
  const size_t key = decisions_.size() < kMaximumCallDecisionCount ? call_hash : plan.id;
  if (decisions_.size() >= kMaximumDecisionCount && !decisions_.contains(key)) return {};
  return decisions_.try_emplace(key, proposed).first->second;
}

}  // namespace tallydb::sql
