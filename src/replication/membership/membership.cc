#include "replication/membership/membership.h"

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

std::string_view GetMemberRoleName(MemberRole role) {
  switch (role) {
    case MemberRole::kVoter:
      return "voter";
    case MemberRole::kNonVoter:
      return "non-voter";
    case MemberRole::kJoiningVoter:
      return "joining";
  }
  return "unknown";
}

}  // namespace tallydb
