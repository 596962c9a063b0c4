#include "replication/testing/raft_test_node.h"

#include <algorithm>
#include <utility>

namespace tallydb {
namespace {

RaftInitialState ReadInitialState(const RaftTestDisk& disk) {
  RaftInitialState state{.persistent_state = disk.state,
                         .last_index = LogIndex{disk.entries.size()},
                         .commit_index = disk.purged_index};
  Epoch previous_epoch{};
  for (const LogEntry& entry : disk.entries) {
    state.checksums.push_back(entry.GetChecksum());
    // The founding membership is committed by definition.
    state.commit_index = std::max(state.commit_index, LogIndex{1});
    if (entry.GetIndex() <= disk.purged_index) {
      state.base_position = entry.GetPosition();
    } else if (std::exchange(previous_epoch, entry.GetEpoch()) != entry.GetEpoch()) {
      state.epoch_start_positions.push_back(entry.GetPosition());
    }
    if (entry.GetType() == EntryType::kMembership) {
      state.memberships.push_back({entry.GetIndex(), *DecodeMembership(entry.GetPayload())});
    }
  }
  return state;
}

}  // namespace

RaftTestNode::RaftTestNode(SimulatedScheduler& scheduler, MemoryNetwork& network,
                           const RaftOptions& options, RaftTestDisk& disk)
    : process_(scheduler),
      disk_(disk),
      raft_(options, ReadInitialState(disk), process_.GetMonotonicTime()),
      transport_(network.CreateTransport(options.self.peer_address, process_)) {
  transport_->SetUnreachableHandler([this](const std::string& address) {
    raft_.HandlePeerUnreachable(address, process_.GetMonotonicTime());
    ExecuteOutput();
  });
  transport_->SetMessageHandler([this](PeerMessage message) {
    const Status status = raft_.HandleMessage(std::move(message), process_.GetMonotonicTime());
    CHECK(status.IsOk() || status.GetCode() == StatusCode::kDuplicateObject, "{}",
          status.ToString());
    ExecuteOutput();
  });
  ExecuteOutput();
}

LogIndex RaftTestNode::AppendEntry(std::string_view payload, EntryType type) {
  const LogPosition position{raft_.GetEpoch(), raft_.GetLastPosition().index + 1};
  CHECK(raft_.AppendEntry(LogEntry::Create(position, type, process_.GetWallTime(), payload),
                          process_.GetMonotonicTime()),
        "the node is not the primary");
  ExecuteOutput();
  return position.index;
}

void RaftTestNode::PurgeCommittedEntries() {
  disk_.purged_index = raft_.GetCommitIndex();
  raft_.HandleLogPurged(disk_.purged_index);
}

void RaftTestNode::ExecuteOutput() {
  RaftOutput output = raft_.TakeOutput();
  if (output.state_to_persist) {
    state_executor_->Post([this, state = *output.state_to_persist] {
      disk_.state = state;
      raft_.HandleStatePersisted(process_.GetMonotonicTime());
      ExecuteOutput();
    });
  }
  for (LogWrite& write : output.log_writes) {
    log_executor_->Post([this, write = std::move(write)]() mutable { WriteLog(std::move(write)); });
  }
  for (const LogRead& read : output.log_reads) log_executor_->Post([this, read] { ReadLog(read); });
  for (OutgoingMessage& message : output.messages) transport_->Send(std::move(message));
  if (output.seed_source_address) seed_source_ = *output.seed_source_address;
  needs_restart_ = output.restart_reason.has_value();
  has_slow_disk_evidence_ |= output.has_slow_disk_evidence;
  ScheduleTimer();
  if (output.membership_to_append) {
    AppendEntry(EncodeMembership(*output.membership_to_append), EntryType::kMembership);
  }
  if (raft_.GetRole() == RaftRole::kPrimary && raft_.GetLastPosition().epoch < raft_.GetEpoch()) {
    AppendEntry("", EntryType::kNoOp);
  }
}

void RaftTestNode::WriteLog(LogWrite write) {
  if (write.truncate_after_index) {
    std::erase_if(disk_.entries, [&](const LogEntry& entry) {
      return entry.GetIndex() > *write.truncate_after_index;
    });
  }
  for (LogEntry& entry : write.entries) {
    CHECK(entry.GetIndex() == LogIndex{disk_.entries.size() + 1}, "entry {} leaves a gap",
          entry.GetIndex());
    disk_.entries.push_back(std::move(entry));
  }
  raft_.HandleLogWritten(write.id, process_.GetMonotonicTime());
  ExecuteOutput();
}

void RaftTestNode::ReadLog(const LogRead& read) {
  std::vector<LogEntry> entries;
  size_t size_bytes = 0;
  const LogIndex last_index = std::min(read.last_index, LogIndex{disk_.entries.size()});
  for (LogIndex index = read.first_index;
       index > disk_.purged_index && index <= last_index && size_bytes < read.maximum_size_bytes;
       ++index) {
    size_bytes += entries.emplace_back(disk_.entries[ToInteger(index) - 1]).GetEncoded().size();
  }
  raft_.HandleLogRead(read, std::move(entries), process_.GetMonotonicTime());
  ExecuteOutput();
}

void RaftTestNode::ScheduleTimer() {
  const MonotonicTime deadline = raft_.GetNextDeadline();
  if (deadline >= timer_time_) return;
  timer_time_ = deadline;
  timer_executor_->PostAfter(deadline - process_.GetMonotonicTime(), [this, deadline] {
    if (timer_time_ != deadline) return;
    timer_time_ = kNoDeadline;
    raft_.HandleTimer(process_.GetMonotonicTime());
    ExecuteOutput();
  });
}

}  // namespace tallydb
