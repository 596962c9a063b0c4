#include "server/address_prefetcher.h"

namespace tallydb {
namespace {

constexpr Duration kAddressPrefetchInterval = std::chrono::seconds(1);

}  // namespace

AddressPrefetcher::AddressPrefetcher(CommitNode& node, Transport& transport)
    : node_(node),
      transport_(transport),
      executor_(GetThreadExecutorFactory().CreateExecutor("dns-prefetch")) {
  executor_->Post([this] { PrefetchMemberAddresses(); });
}

void AddressPrefetcher::PrefetchMemberAddresses() {
  executor_->PostAfter(kAddressPrefetchInterval, [this] { PrefetchMemberAddresses(); });
  const CommitNodeStatus status = node_.GetStatus();
  for (const Member& member : status.membership.members) {
    if (member.id != status.node_id) transport_.PrefetchAddress(member.peer_address);
  }
}

}  // namespace tallydb
