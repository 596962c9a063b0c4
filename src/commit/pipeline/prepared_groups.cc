#include "commit/pipeline/prepared_groups.h"

#include <spdlog/spdlog.h>

namespace tallydb {

void PreparedGroups::Add(LogPosition position, PreparedGroup group) {
  const std::lock_guard lock(mutex_);
  const bool is_new = groups_.emplace(position, std::move(group)).second;
  CHECK(is_new, "position ({}, {}) is prepared twice", position.epoch, position.index);
}

void PreparedGroups::AddRecovered(BranchId branch) {
  const std::lock_guard lock(mutex_);
  PreparedGroup& group = groups_[branch.position];
  group.is_recovered = true;
  group.branches.push_back(branch);
  ++report_.in_doubt_count;
}

void PreparedGroups::CountResolved(bool is_committed) {
  const std::lock_guard lock(mutex_);
  ++(is_committed ? report_.committed_count : report_.rolled_back_count);
}

std::optional<size_t> PreparedGroups::FindBranchCount(LogPosition position) const {
  const std::lock_guard lock(mutex_);
  const auto found = groups_.find(position);
  if (found == groups_.end() || found->second.is_recovered) return std::nullopt;
  return found->second.branches.size();
}

PreparedGroup PreparedGroups::TakeCommitted(LogPosition position) {
  const std::lock_guard lock(mutex_);
  auto node = groups_.extract(position);
  if (node.empty()) return {};
  CountDecision(node.mapped(), report_.committed_count);
  return std::move(node.mapped());
}

std::vector<BranchId> PreparedGroups::TakeSuperseded(LogPosition committed_position) {
  const std::lock_guard lock(mutex_);
  std::vector<BranchId> branches;
  // Positions ascend along the log, so a lower one cannot follow a committed entry.
  while (!groups_.empty() && groups_.begin()->first <= committed_position) {
    const PreparedGroup& group = groups_.begin()->second;
    branches.insert(branches.end(), group.branches.begin(), group.branches.end());
    CountDecision(group, report_.rolled_back_count);
    groups_.erase(groups_.begin());
  }
  return branches;
}

void PreparedGroups::CountDecision(const PreparedGroup& group, uint64_t& outcome_count) {
  if (!group.is_recovered) return;
  outcome_count += group.branches.size();
  report_.in_doubt_count -= group.branches.size();
  if (report_.in_doubt_count == 0) {
    spdlog::info(
        "recovery resolved every prepared engine transaction: committed={} rolled_back={} "
        "in_doubt=0",
        report_.committed_count, report_.rolled_back_count);
  }
}

RecoveryReport PreparedGroups::GetRecoveryReport() const {
  const std::lock_guard lock(mutex_);
  return report_;
}

}  // namespace tallydb
