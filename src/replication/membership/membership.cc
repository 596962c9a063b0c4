#include "replication/membership/membership.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace tallydb {

const Member* Membership::FindMember(NodeId id) const {
  const auto iterator = std::ranges::find(members, id, &Member::id);
  return iterator == members.end() ? nullptr : &*iterator;
}

bool Membership::IsVoter(NodeId id) const {
  const Member* member = FindMember(id);
  return member != nullptr && member->IsVoter();
}

size_t Membership::GetVoterCount() const {
  return std::ranges::count_if(members, &Member::IsVoter);
}

std::vector<NodeId> Membership::ListVoterIds() const {
  std::vector<NodeId> ids;
  for (const Member& member : members) {
    if (member.IsVoter()) ids.push_back(member.id);
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<std::string> Membership::ListOnlyVoterCopyAddresses() const {
  std::vector<std::string> addresses;
  for (const Member& member : members) {
    if (member.CanHaveOnlyVoterCopy()) addresses.push_back(member.peer_address);
  }
  for (const Member& member : history.removed_only_voters) addresses.push_back(member.peer_address);
  return addresses;
}

size_t Membership::GetFullVoterCount() const {
  return std::ranges::count_if(members, &Member::IsFullVoter);
}

bool Membership::HasLogOnlyVoter() const {
  return std::ranges::any_of(
      members, [](const Member& member) { return member.is_log_only && member.IsVoter(); });
}

Status CheckFullVoterCount(const Membership& membership) {
  const size_t full_voter_count = membership.GetFullVoterCount();
  if (!membership.HasLogOnlyVoter() || full_voter_count >= kMinimumFullVoterCount)
    return MakeOkStatus();
  return MakeError(StatusCode::kCheckViolation,
                   "a group with a log-only voter needs {} full voters, but would have {}",
                   kMinimumFullVoterCount, full_voter_count);
}

Status CheckZoneName(std::string_view zone) {
  constexpr size_t kMaximumLength = 63;
  // With upper case, two spellings of one zone would count as two zones.
  const auto is_allowed = [](char byte) {
    return absl::ascii_islower(byte) || absl::ascii_isdigit(byte) || byte == '-' || byte == '_' ||
           byte == '.';
  };
  if (zone.size() <= kMaximumLength && std::ranges::all_of(zone, is_allowed)) return MakeOkStatus();
  return MakeError(StatusCode::kInvalidParameterValue,
                   "invalid zone \"{}\": use at most {} lowercase letters, digits, - _ and .", zone,
                   kMaximumLength);
}

std::string_view GetMemberRoleName(MemberRole role) {
  switch (role) {
    case MemberRole::kVoter:
      return "voter";
    case MemberRole::kNonVoter:
      return "non-voter";
    case MemberRole::kJoiningVoter:
      return "joining";
    case MemberRole::kLeavingVoter:
      return "leaving";
  }
  return "unknown";
}

}  // namespace tallydb
