#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/group_format.h"
#include "base/ids.h"
#include "base/status.h"

namespace tallydb {

inline constexpr size_t kMaximumMemberCount = 15;
inline constexpr size_t kMaximumRemovedIdCount = 64;
// From this count on, all voters but one share two voters with every majority.
inline constexpr size_t kMinimumVoterCountForExemption = 4;

enum class MemberRole : uint8_t {
  kVoter = 1,
  kNonVoter = 2,
  kJoiningVoter = 3,  // A non-voter that the primary makes a voter once it has caught up.
  kLeavingVoter = 4,  // A former voter of a joint membership that the final one omits.
};

struct Member {
  NodeId id{};
  std::string peer_address;  // "host:port", as other nodes reach it.
  std::string sql_address;   // "host:port", as clients reach it.
  MemberRole role = MemberRole::kVoter;
  NodeId predecessor_id{};  // kJoiningVoter: the voter that it replaces, or zero.
  // Not zero if the node was the only voter up to this index. A copy of its disk from that time can
  // elect itself.
  LogIndex only_voter_end_index{};
  bool are_only_voter_copies_deleted = false;  // The operator has asserted it.
  // Another member has moved to peer_address. That node is no successor of this one.
  bool is_address_reassigned = false;

  bool IsVoter() const { return role == MemberRole::kVoter; }
  bool CanHaveOnlyVoterCopy() const {
    return only_voter_end_index != LogIndex{} && !are_only_voter_copies_deleted;
  }
  void InheritOnlyVoterRecord(const Member& earlier) {
    only_voter_end_index = earlier.only_voter_end_index;
    are_only_voter_copies_deleted |= earlier.are_only_voter_copies_deleted;
  }
  bool HasAddressesOf(const Member& other) const {
    return peer_address == other.peer_address && sql_address == other.sql_address;
  }
  bool operator==(const Member&) const = default;
};

// An odd number of voters that the joint membership at end_index has superseded. Any
// voter_count / 2 of them that lack that entry can elect a primary together with one old disk.
struct FormerVoterSet {
  LogIndex end_index{};
  size_t voter_count = 0;
  std::vector<Member> unconfirmed_voters;  // Not known to hold end_index, nor to be erased.

  bool IsMajorityPrevented() const { return unconfirmed_voters.size() < voter_count / 2; }
  bool operator==(const FormerVoterSet&) const = default;
};

struct Membership {
  std::vector<Member> members;
  // Also the version of the encoding, so that an older release refuses the entry. A newer format
  // may be used only once a membership with it is committed.
  GroupFormat group_format = kLatestGroupFormat;

  // A change of the voters takes two entries. The first is a joint membership: it lists the voters
  // before the change here, and every decision needs a majority of these too (quorum.h).
  std::vector<NodeId> former_voter_ids;
  // Removed members with an only_voter_end_index, until the operator asserts that their copies are
  // deleted. They can have become members again.
  std::vector<Member> removed_only_voters;
  // The entry changes a peer address. Another one follows its commit, to prove that commit to a
  // node that restarts with an earlier commit index.
  bool has_address_change = false;
  // The last nodes that the operator has removed or replaced, oldest first. Their join requests are
  // ignored, until a new member is admitted at their peer address.
  std::vector<NodeId> removed_ids;
  std::vector<std::string> removed_peer_addresses;  // One for each of removed_ids.
  std::vector<FormerVoterSet> former_voter_sets;
  // A release before 0.3.0 has encoded this membership or an earlier one, so former_voter_sets and
  // the records of only voters can be incomplete. Only the operator's assertion replaces them.
  bool can_lack_voter_records = false;

  bool IsJoint() const { return !former_voter_ids.empty(); }
  // Returns nullptr if `id` is not a member.
  const Member* FindMember(NodeId id) const;
  bool IsVoter(NodeId id) const;
  size_t GetVoterCount() const;
  std::vector<NodeId> ListVoterIds() const;  // Ascending.
  // The peer addresses of the former only voters whose copies from that time can still exist.
  std::vector<std::string> ListOnlyVoterCopyAddresses() const;
  // True if former_voter_sets has an unconfirmed voter that is no longer a member.
  bool HasUnconfirmedRemovedVoter() const;

  bool operator==(const Membership&) const = default;
};

// A membership and the index of the log entry that holds it.
struct MembershipRecord {
  LogIndex index{};
  Membership membership;
};

// The payload of a membership log entry.
std::string EncodeMembership(const Membership& membership);
Result<Membership> DecodeMembership(std::string_view bytes);

// Returns "voter", "non-voter", "joining" or "leaving".
std::string_view GetMemberRoleName(MemberRole role);

}  // namespace tallydb
