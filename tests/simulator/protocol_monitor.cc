#include "protocol_monitor.h"

#include <algorithm>

#include "commit/pipeline/commit_group.h"
#include "replication/wire_format.h"

namespace tallydb {

void ProtocolMonitor::CheckMessage(const OutgoingMessage& outgoing) {
  wire::Message message;
  CHECK(message.ParseFromString(outgoing.message.header), "a node sent a malformed message");
  const NodeId sender_id{message.sender_id()};
  const Epoch epoch{message.epoch()};
  const ProcessId sender{sender_id, message.sender_boot_nonce()};
  for (const LogEntry& entry : outgoing.message.entries) {
    if (entry.GetType() == EntryType::kMembership) ++transition_count_;
    if (entry.GetEpoch() == epoch && entry.GetPosition() > last_sent_position_) {
      last_sent_position_ = entry.GetPosition();
      epoch_start_indexes_.emplace(epoch, entry.GetIndex());
      CheckEnginePrepare(sender_id, entry);
    }
  }
  send_observers_.at(sender_id)(message.sender_boot_nonce(),
                                message.has_vote_request() || message.vote_response().is_granted());
  const auto record_vote = [&](ProcessId candidate) {
    const auto [vote, is_new] = votes_.emplace(std::pair(sender_id, epoch), candidate);
    CHECK(vote->second == candidate, "node {} votes twice in epoch {}", sender_id, epoch);
    if (is_new) ++transition_count_;
  };
  if (message.has_append_request()) {
    const auto [primary, is_new] = primaries_.emplace(epoch, sender);
    CHECK(primary->second == sender, "epoch {} has two primaries: nodes {} and {}", epoch,
          primary->second.first, sender_id);
    if (is_new) ++transition_count_;
    const LogIndex commit_index{message.append_request().commit_index()};
    const auto epoch_start = epoch_start_indexes_.find(epoch);
    if (epoch_start != epoch_start_indexes_.end() && commit_index >= epoch_start->second) {
      committed_position_ = std::max(committed_position_, {epoch, commit_index});
    }
  } else if (message.has_append_response() && epoch >= committed_position_.epoch) {
    const LogIndex durable_index{message.append_response().durable_position().index()};
    LogIndex& index = acknowledged_indexes_[sender_id];
    index = std::max(index, std::min(durable_index, committed_position_.index));
  } else if (message.has_vote_request() && !message.vote_request().is_pre_vote()) {
    record_vote(sender);
  } else if (message.vote_response().is_granted() && !message.vote_response().is_pre_vote()) {
    record_vote({NodeId{message.recipient_id()}, message.vote_response().candidate_boot_nonce()});
    ++granted_vote_count_;
  } else if (message.has_resignation() || message.has_repair_request()) {
    if (message.resignation().successor_id() == message.recipient_id()) resignation_ = outgoing;
    ++transition_count_;
  } else if (message.has_repair_response()) {
    coverage_.AddCount(Counter::kDonorResponses);
  }
}

void ProtocolMonitor::CheckEnginePrepare(NodeId primary_id, const LogEntry& entry) const {
  if (entry.GetType() != EntryType::kCommitGroup) return;
  const std::optional<GroupRecord> record = CommitGroupReader(entry.GetPayload()).ReadRecord();
  // The staged files of a large write are its engine prepare.
  if (!record || record->type > GroupRecordType::kRollbackPrepared || record->large_write_id)
    return;
  const Engine& engine = *engines_.at(primary_id);
  CHECK(engine.GetHighestWrittenIndex() >= entry.GetIndex() ||
            std::ranges::count(engine.ListPrepared(), entry.GetPosition(), &BranchId::position) > 0,
        "node {} sends entry {} before its engine prepare", primary_id, entry.GetIndex());
}

void ProtocolMonitor::ForgetVotes(NodeId voter_id) {
  std::erase_if(votes_, [voter_id](const auto& vote) { return vote.first.first == voter_id; });
}

}  // namespace tallydb
