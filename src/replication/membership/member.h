#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"

namespace tallydb {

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
  std::string zone;  // Empty if unknown. From GroupFormat::kVersion4. Never affects a quorum.
  bool is_log_only = false;  // The node never has an engine. From GroupFormat::kVersion4.
  // kNonVoter: the voter that has replaced this node during its seed, or zero. This node leaves
  // once that one has an engine. From GroupFormat::kVersion4.
  NodeId successor_id{};

  bool IsVoter() const { return role == MemberRole::kVoter; }
  bool IsFullVoter() const { return IsVoter() && !is_log_only; }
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

}  // namespace tallydb
