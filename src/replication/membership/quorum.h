#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "replication/membership/membership.h"

namespace tallydb {

// The sets of voters that must agree: one, or two while the voters change. Elections, commits and
// confirmation rounds all count with this class.
class Quorum {
 public:
  Quorum() = default;
  explicit Quorum(const Membership& membership) {
    AddVoterSet(membership.ListVoterIds());
    AddVoterSet(membership.former_voter_ids);
  }

  void AddVoterSet(std::vector<NodeId> ids) {
    if (!ids.empty() && std::ranges::count(voter_sets_, ids) == 0)
      voter_sets_.push_back(std::move(ids));
  }

  bool IsVoter(NodeId id) const {
    return std::ranges::any_of(voter_sets_,
                               [id](const auto& ids) { return std::ranges::count(ids, id) > 0; });
  }

  // `get_value` maps a NodeId to a value. Returns the highest one that a majority of each set has
  // reached, or the default value if there is no voter.
  auto GetMajorityValue(auto get_value) const {
    return GetValueAtRank(get_value, [](size_t voter_count) { return voter_count / 2; });
  }
  // Likewise for nodes that share one with every majority: half of an even number of voters.
  auto GetIntersectingValue(auto get_value) const {
    return GetValueAtRank(get_value, [](size_t voter_count) { return (voter_count - 1) / 2; });
  }

  // Likewise for every voter.
  auto GetMinimumValue(auto get_value) const {
    return GetValueAtRank(get_value, [](size_t voter_count) { return voter_count - 1; });
  }
  // Returns the getter to count with. A voter that `has_moved` can be a copy whose original still
  // runs, so it counts only for a value that every voter has reached.
  // `damaged_id` is zero, or a voter with lost entries that has responded in this epoch, and so
  // confirms no read of an earlier one. It is exempt if the others share two voters with every
  // majority, of which only one can be a copy.
  auto DiscountMovedVoters(auto get_value, std::predicate<NodeId> auto has_moved,
                           NodeId damaged_id) const {
    const bool is_exempt = std::ranges::all_of(
        voter_sets_, [](const auto& ids) { return ids.size() >= kMinimumVoterCountForExemption; });
    return [this, get_value, has_moved, exempt_id = is_exempt ? damaged_id : NodeId{}](NodeId id) {
      if (!has_moved(id)) return get_value(id);
      return GetMinimumValue(
          [&](NodeId other_id) { return get_value(other_id == exempt_id ? id : other_id); });
    };
  }

  bool HasMajority(std::predicate<NodeId> auto is_counted) const {
    return GetMajorityValue(is_counted);
  }
  bool IntersectsEveryMajority(std::predicate<NodeId> auto is_counted) const {
    return GetIntersectingValue(is_counted);
  }

 private:
  // The highest value of a set has rank 0.
  template <typename Getter, typename Value = std::invoke_result_t<Getter, NodeId>>
  Value GetValueAtRank(Getter get_value, auto get_rank) const {
    std::optional<Value> result;
    for (const std::vector<NodeId>& ids : voter_sets_) {
      absl::InlinedVector<Value, kMaximumMemberCount> values;
      for (const NodeId id : ids) values.push_back(get_value(id));
      std::ranges::sort(values, std::greater());
      const Value value = values[get_rank(ids.size())];
      result = std::min(result.value_or(value), value);
    }
    return result.value_or(Value());
  }

  std::vector<std::vector<NodeId>> voter_sets_;
};

}  // namespace tallydb
