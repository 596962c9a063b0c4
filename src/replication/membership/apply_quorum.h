#pragma once

// The engines for which writers wait in a group without log-only voters. The throttle evaluates
// this rule on log indexes, and the failure tolerance on whether each voter survives and is
// current.

#include "replication/membership/quorum.h"

namespace tallydb {

// From this count on, a majority has two engines even if one of its voters has none.
inline constexpr size_t kMinimumVoterCountForRebuildingVoter = 4;

template <typename Value>
struct VoterProgress {
  Value applied{};
  Value stored{};              // In its log.
  bool is_rebuilding = false;  // False for a voter that does not respond.
};

// `get_progress` maps a NodeId to a VoterProgress. Returns the highest value that a majority has
// applied. The most recent log of a rebuilding voter counts as applied, if a majority still has two
// engines.
auto GetMajorityApplyValue(const Membership& membership, const Quorum& quorum, auto get_progress) {
  NodeId exempt_id{};
  for (const Member& member : membership.members) {
    if (!member.IsVoter()) continue;
    const auto progress = get_progress(member.id);
    if (progress.is_rebuilding &&
        membership.GetVoterCount() >= kMinimumVoterCountForRebuildingVoter &&
        (exempt_id == NodeId{} || progress.stored > get_progress(exempt_id).stored))
      exempt_id = member.id;
  }
  return quorum.GetMajorityValue([&](NodeId id) {
    const auto progress = get_progress(id);
    return id == exempt_id ? progress.stored : progress.applied;
  });
}

}  // namespace tallydb
