#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <optional>
#include <span>
#include <vector>

#include "replication/membership/membership.h"

namespace tallydb {

// The sets of voters that must agree: one, or two while the voters change. Elections, commits and
// confirmation rounds all count with this class.
//
// A process is unconfirmed from its start, because its disk can be an older copy, until the primary
// or the operator confirms it. A quorum is a majority that still intersects every majority without
// any one of its unconfirmed voters. tests/models/restarted_voters.cc checks these rules.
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

  static constexpr size_t GetMajoritySize(size_t voter_count) { return voter_count / 2 + 1; }
  // Returns nullopt unless there is exactly one set.
  std::optional<size_t> FindMajoritySize() const {
    if (voter_sets_.size() != 1) return std::nullopt;
    return GetMajoritySize(voter_sets_.front().size());
  }
  // True if two majorities can share only one voter, and there is another voter to ask.
  static constexpr bool DependsOnConfirmation(size_t voter_count) {
    return voter_count > 1 && voter_count % 2 == 1;
  }
  bool DependsOnConfirmation() const {
    return std::ranges::any_of(voter_sets_,
                               [](const auto& ids) { return DependsOnConfirmation(ids.size()); });
  }

  // `get_value` maps a NodeId to a value. Returns the highest one that a quorum of each set has
  // reached, or the default value if there is no voter.
  auto GetQuorumValue(auto get_value, std::predicate<NodeId> auto is_confirmed) const {
    return GetMinimumOfSets([&](const std::vector<NodeId>& ids) {
      const size_t majority_size = GetMajoritySize(ids.size());
      if (!DependsOnConfirmation(ids.size()))
        return GetValueReachedBy(majority_size, ids, get_value);
      absl::InlinedVector<NodeId, kMaximumMemberCount> confirmed_ids;
      std::ranges::copy_if(ids, std::back_inserter(confirmed_ids), is_confirmed);
      const auto value = GetValueReachedBy(majority_size + 1, ids, get_value);
      if (confirmed_ids.size() < majority_size) return value;
      return std::max(value, GetValueReachedBy(majority_size, confirmed_ids, get_value));
    });
  }
  // As GetQuorumValue, for any majority. No answer to a client may depend on it.
  auto GetMajorityValue(auto get_value) const {
    return GetMinimumOfSets([&](const std::vector<NodeId>& ids) {
      return GetValueReachedBy(GetMajoritySize(ids.size()), ids, get_value);
    });
  }
  // As GetQuorumValue, for voters that intersect every majority: half of an even number.
  auto GetIntersectingValue(auto get_value) const {
    return GetMinimumOfSets([&](const std::vector<NodeId>& ids) {
      return GetValueReachedBy((ids.size() + 1) / 2, ids, get_value);
    });
  }
  // As GetQuorumValue, for every voter.
  auto GetMinimumValue(auto get_value) const {
    return GetMinimumOfSets([&](const std::vector<NodeId>& ids) {
      return GetValueReachedBy(ids.size(), ids, get_value);
    });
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

  bool HasQuorum(std::predicate<NodeId> auto is_counted,
                 std::predicate<NodeId> auto is_confirmed) const {
    return GetQuorumValue(is_counted, is_confirmed);
  }
  bool HasMajority(std::predicate<NodeId> auto is_counted) const {
    return GetMajorityValue(is_counted);
  }
  bool IntersectsEveryMajority(std::predicate<NodeId> auto is_counted) const {
    return GetIntersectingValue(is_counted);
  }

 private:
  // Returns the highest value that `voter_count` of `ids` have reached.
  template <typename Getter, typename Value = std::invoke_result_t<Getter, NodeId>>
  static Value GetValueReachedBy(size_t voter_count, std::span<const NodeId> ids,
                                 const Getter& get_value) {
    absl::InlinedVector<Value, kMaximumMemberCount> values;
    for (const NodeId id : ids) values.push_back(get_value(id));
    std::ranges::sort(values, std::greater());
    return values[voter_count - 1];
  }
  template <typename Getter,
            typename Value = std::invoke_result_t<Getter, const std::vector<NodeId>&>>
  Value GetMinimumOfSets(Getter get_set_value) const {
    std::optional<Value> result;
    for (const std::vector<NodeId>& ids : voter_sets_) {
      const Value value = get_set_value(ids);
      result = std::min(result.value_or(value), value);
    }
    return result.value_or(Value());
  }

  std::vector<std::vector<NodeId>> voter_sets_;
};

}  // namespace tallydb
