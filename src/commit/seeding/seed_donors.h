#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "replication/raft/raft.h"

namespace tallydb {

// The request is empty. The response is the result of EncodeSeedDonors.
inline constexpr std::string_view kListSeedDonorsMethod = "list_seed_donors";

struct SeedDonors {
  LogIndex minimum_index{};  // The log of the answering node does not continue an older checkpoint.
  std::deque<std::string> addresses;  // The best donor first.
};

// `raft` is that of the node at `own_address`. Only a primary knows of other donors than itself.
std::string EncodeSeedDonors(const Raft& raft, const std::string& own_address,
                             LogIndex minimum_index);
SeedDonors DecodeSeedDonors(std::string_view bytes);

}  // namespace tallydb
