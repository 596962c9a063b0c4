#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/group_format.h"
#include "base/ids.h"
#include "base/status.h"
#include "replication/membership/member.h"
#include "replication/membership/voter_history.h"

namespace tallydb {

inline constexpr size_t kMaximumMemberCount = 15;
// From this count on, all voters but one share two voters with every majority.
inline constexpr size_t kMinimumVoterCountForExemption = 4;
inline constexpr size_t kMinimumFullVoterCount = 3;  // In a group with log-only voters.

struct Membership {
  std::vector<Member> members;
  // Also the version of the encoding, so that an older release refuses the entry. A newer format
  // may be used only once a membership with it is committed.
  GroupFormat group_format = kLatestGroupFormat;

  // A change of the voters takes two entries. The first is a joint membership: it lists the voters
  // before the change here, and every decision needs a majority of these too (quorum.h).
  std::vector<NodeId> former_voter_ids;
  // The entry changes a peer address. Another one follows its commit, to prove that commit to a
  // node that restarts with an earlier commit index.
  bool has_address_change = false;
  VoterHistory history;

  bool IsJoint() const { return !former_voter_ids.empty(); }
  // Returns nullptr if `id` is not a member.
  const Member* FindMember(NodeId id) const;
  bool IsVoter(NodeId id) const;
  size_t GetVoterCount() const;
  size_t GetFullVoterCount() const;
  bool HasLogOnlyVoter() const;
  std::vector<NodeId> ListVoterIds() const;  // Ascending.
  // The peer addresses of the former only voters whose copies from that time can still exist.
  std::vector<std::string> ListOnlyVoterCopyAddresses() const;

  bool operator==(const Membership&) const = default;
};

// A membership and the index of the log entry that holds it.
struct MembershipRecord {
  LogIndex index{};
  Membership membership;
};

using ZoneAssignments = std::map<NodeId, std::string>;

// Whether a change must pass CheckZoneLayoutChange.
enum class ToleranceCheck : uint8_t { kRequired, kSkipped };

// Fails if `membership` has a log-only voter and too few full voters.
Status CheckFullVoterCount(const Membership& membership);

// Accepts the empty name, which means no zone.
Status CheckZoneName(std::string_view zone);

// The payload of a membership log entry.
std::string EncodeMembership(const Membership& membership);
Result<Membership> DecodeMembership(std::string_view bytes);

// Returns "voter", "non-voter", "joining" or "leaving".
std::string_view GetMemberRoleName(MemberRole role);

}  // namespace tallydb
