#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/ids.h"
#include "replication/peer_message.h"

namespace tallydb {

// Checks the rules of elections on the messages that nodes send. A broken rule rarely changes what
// clients see, because four voters tolerate one wrong vote.
class ProtocolMonitor {
 public:
  void CheckMessage(const OutgoingMessage& outgoing);
  // The node has an old disk, so it can repeat a vote.
  void ForgetVotes(NodeId voter_id);

  // Counts granted votes, new primaries, resignations and membership entries: the moments at which
  // a fault is most likely to expose a bug.
  uint64_t GetTransitionCount() const { return transition_count_; }

 private:
  using ProcessId = std::pair<NodeId, uint64_t>;  // With the boot nonce.

  std::map<Epoch, ProcessId> primaries_;
  std::map<std::pair<NodeId, Epoch>, ProcessId> votes_;
  uint64_t transition_count_ = 0;
};

}  // namespace tallydb
