#include "commit/seeding/seed_donors.h"

#include <algorithm>

#include "base/coding.h"

namespace tallydb {

std::string EncodeSeedDonors(const Raft& raft, const std::string& own_address,
                             LogIndex minimum_index) {
  std::vector<ReplicaStatus> replicas = raft.GetReplicaStatuses();
  std::erase_if(replicas, [](const ReplicaStatus& replica) {
    return !replica.is_active || replica.needs_seed || replica.apply_progress.is_rebuilding;
  });
  // No commit waits for a non-voter.
  std::ranges::stable_sort(replicas, std::greater(), [](const ReplicaStatus& replica) {
    return std::pair(!replica.member.IsVoter(), replica.apply_progress.applied_index);
  });
  std::string bytes;
  AppendVarint(bytes, ToInteger(minimum_index));
  for (const ReplicaStatus& replica : replicas) {
    AppendLengthPrefixed(bytes, replica.member.peer_address);
  }
  AppendLengthPrefixed(bytes, own_address);
  return bytes;
}

SeedDonors DecodeSeedDonors(std::string_view bytes) {
  ByteReader reader(bytes);
  SeedDonors donors{.minimum_index = LogIndex{reader.ReadVarint()}};
  while (!reader.IsAtEnd()) {
    const std::string_view address = reader.ReadLengthPrefixed();
    if (!reader.HasFailed()) donors.addresses.emplace_back(address);
  }
  return donors;
}

}  // namespace tallydb
