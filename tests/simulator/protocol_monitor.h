#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "coverage.h"
#include "engine/engine.h"
#include "replication/peer_message.h"

namespace tallydb {

// Checks rules on the messages that nodes send. A broken rule rarely changes what clients see: four
// voters tolerate one wrong vote, and the log can replace a missing engine prepare.
class ProtocolMonitor {
 public:
  // `is_vote` is true for a vote or pre-vote, also the one that a candidate gives to itself.
  using SendObserver = std::function<void(uint64_t boot_nonce, bool is_vote)>;

  explicit ProtocolMonitor(Coverage& coverage) : coverage_(coverage) {}

  void CheckMessage(const OutgoingMessage& outgoing);
  void SetSendObserver(NodeId node_id, SendObserver observer) {
    send_observers_[node_id] = std::move(observer);
  }
  // The newest position that a primary has announced as committed.
  LogPosition GetCommittedPosition() const { return committed_position_; }
  // The highest committed index that the node has acknowledged as durable.
  LogIndex GetAcknowledgedIndex(NodeId node_id) { return acknowledged_indexes_[node_id]; }
  // The node has an old disk, or has recorded a loss of entries.
  void ForgetAcknowledgements(NodeId node_id) { acknowledged_indexes_.erase(node_id); }
  // Returns the last resignation that was sent to its successor since the previous call.
  std::optional<OutgoingMessage> TakeResignation() { return std::exchange(resignation_, {}); }
  uint64_t GetGrantedVoteCount() const { return granted_vote_count_; }
  // `engine` must live as long as the node sends entries.
  void SetEngine(NodeId node_id, const Engine& engine) { engines_[node_id] = &engine; }
  // The node has an old disk, so it can repeat a vote.
  void ForgetVotes(NodeId voter_id);

  // Counts granted votes, new primaries, resignations, repair requests and membership entries: the
  // moments at which a fault is most likely to expose a bug.
  uint64_t GetTransitionCount() const { return transition_count_; }

 private:
  using ProcessId = std::pair<NodeId, uint64_t>;  // With the boot nonce.

  void CheckEnginePrepare(NodeId primary_id, const LogEntry& entry) const;

  Coverage& coverage_;
  std::map<NodeId, SendObserver> send_observers_;
  std::map<Epoch, LogIndex> epoch_start_indexes_;
  LogPosition committed_position_;
  std::map<NodeId, LogIndex> acknowledged_indexes_;
  std::optional<OutgoingMessage> resignation_;
  uint64_t granted_vote_count_ = 0;
  std::map<NodeId, const Engine*> engines_;
  LogPosition last_sent_position_;
  std::map<Epoch, ProcessId> primaries_;
  std::map<std::pair<NodeId, Epoch>, ProcessId> votes_;
  uint64_t transition_count_ = 0;
};

}  // namespace tallydb
