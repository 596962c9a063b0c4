#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "replication/membership/member.h"

namespace tallydb {

// What a membership remembers of former members.
struct VoterHistory {
  static constexpr size_t kMaximumRemovalCount = 64;

  struct Removal {
    bool operator==(const Removal&) const = default;

    NodeId id{};
    std::string peer_address;
  };

  bool IsRemoved(NodeId id) const { return std::ranges::count(removals, id, &Removal::id) > 0; }
  void RecordRemoval(const Member& member) {
    if (removals.size() >= kMaximumRemovalCount) removals.erase(removals.begin());
    removals.push_back({member.id, member.peer_address});
  }
  // The disk of a new member can return to a copy with a removed identity, which must then rejoin.
  void RecordAdmission(const Member& member) {
    std::erase_if(removals, [&](const Removal& removal) {
      return removal.id == member.id || removal.peer_address == member.peer_address;
    });
  }
  bool operator==(const VoterHistory&) const = default;

  // The last nodes that the operator has removed or replaced, oldest first. Their join requests are
  // ignored, until a new member is admitted at their peer address.
  std::vector<Removal> removals;
  // Removed members with an only_voter_end_index, until the operator asserts that their copies are
  // deleted. They can have become members again.
  std::vector<Member> removed_only_voters;
  // A release before 0.3.0 has dropped the records of only voters, or a former voter can run
  // release 0.3.0, which counts unconfirmed voters. Only the operator's assertion clears this.
  bool is_incomplete = false;
};

}  // namespace tallydb
