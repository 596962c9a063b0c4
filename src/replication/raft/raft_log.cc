#include "replication/raft/raft_log.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace tallydb {
namespace {

// A replica that lags by more entries costs the primary the read of one more entry.
constexpr size_t kCommittedChecksumCount = 64;

}  // namespace

Status ValidateEntries(LogPosition previous, const std::vector<LogEntry>& entries,
                       Epoch current_epoch) {
  for (const LogEntry& entry : entries) {
    const LogPosition position = entry.GetPosition();
    if (position.index != previous.index + 1 || position.epoch < previous.epoch ||
        position.epoch > current_epoch) {
      return MakeError(StatusCode::kProtocolViolation,
                       "entry ({}, {}) cannot follow ({}, {}) in epoch {}", position.epoch,
                       position.index, previous.epoch, previous.index, current_epoch);
    }
    previous = position;
  }
  return MakeOkStatus();
}

RaftLog::RaftLog(RaftInitialState& initial_state)
    : epoch_starts_{initial_state.base_position},
      last_index_(initial_state.last_index),
      durable_index_(last_index_),
      commit_index_(initial_state.base_position.index),
      checksums_(initial_state.checksums.begin(), initial_state.checksums.end()),
      memberships_(1) {
  for (const LogPosition start : initial_state.epoch_start_positions) {
    if (start.epoch > epoch_starts_.back().epoch) epoch_starts_.push_back(start);
  }
  CHECK(epoch_starts_.back().index <= last_index_, "epoch start {} follows last_index={}",
        epoch_starts_.back().index, last_index_);
  for (const auto& [index, size_bytes] : initial_state.segment_sizes)
    offsets_.AppendEntries(index, size_bytes);
  std::ranges::move(initial_state.memberships, std::back_inserter(memberships_));
  AdvanceCommitIndex(initial_state.commit_index);
  CHECK(checksums_.size() >= last_index_ - commit_index_,
        "checksums.size()={}, commit_index={}, last_index={}", checksums_.size(), commit_index_,
        last_index_);
  UpdateQuorum();
}

LogPosition RaftLog::GetPosition(LogIndex index) const {
  CHECK(index >= GetBasePosition().index && index <= last_index_,
        "index={} is outside the log [{}, {}]", index, GetBasePosition().index, last_index_);
  const auto next_start = std::ranges::upper_bound(epoch_starts_, index, {}, &LogPosition::index);
  return {std::prev(next_start)->epoch, index};
}

bool RaftLog::HasPosition(LogPosition position) const {
  if (position.index < GetBasePosition().index) return true;
  return position.index <= last_index_ && GetPosition(position.index) == position;
}

uint64_t RaftLog::FindChecksum(LogIndex index) const {
  if (index > last_index_ || last_index_ - index >= checksums_.size())
    return index == GetBasePosition().index ? base_checksum_ : 0;
  return checksums_[checksums_.size() - 1 - (last_index_ - index)];
}

bool RaftLog::HasOtherEntry(LogPosition position, uint64_t checksum) const {
  const uint64_t own_checksum = FindChecksum(position.index);
  return checksum != 0 && own_checksum != 0 && own_checksum != checksum && HasPosition(position);
}

std::optional<LogPosition> RaftLog::FindReusedPosition(LogPosition previous,
                                                       uint64_t previous_checksum,
                                                       const std::vector<LogEntry>& entries) const {
  if (HasOtherEntry(previous, previous_checksum)) return previous;
  for (const LogEntry& entry : entries) {
    if (HasOtherEntry(entry.GetPosition(), entry.GetChecksum())) return entry.GetPosition();
  }
  return std::nullopt;
}

bool RaftLog::HasTruncatedOtherEntry(const LogEntry& entry) const {
  const auto truncated = truncated_checksums_.find(entry.GetPosition());
  return truncated != truncated_checksums_.end() && truncated->second != entry.GetChecksum();
}

std::optional<LogPosition> RaftLog::FindLastPossibleMatch(LogPosition bound) const {
  const auto later_start =
      std::ranges::upper_bound(epoch_starts_, bound.epoch, {}, &LogPosition::epoch);
  if (later_start == epoch_starts_.begin() || bound.index < GetBasePosition().index) {
    return std::nullopt;
  }
  const LogIndex limit = later_start == epoch_starts_.end() ? last_index_ : later_start->index - 1;
  return GetPosition(std::min(bound.index, limit));
}

const Member* RaftLog::FindMember(NodeId id) const {
  const Member* newest = nullptr;
  for (const MembershipRecord& record : memberships_) {
    if (const Member* member = record.membership.FindMember(id)) newest = member;
  }
  return newest;
}

std::vector<Member> RaftLog::ListMembers() const {
  std::vector<Member> members;
  for (const MembershipRecord& record : memberships_) {
    for (const Member& member : record.membership.members) {
      if (FindMember(member.id) == &member) members.push_back(member);
    }
  }
  return members;
}

bool RaftLog::CanBeVoter(NodeId id) const {
  return quorum_.IsVoter(id) ||
         std::ranges::any_of(memberships_, [id](const MembershipRecord& record) {
           return Quorum(record.membership).IsVoter(id);
         });
}

bool RaftLog::HasMoved(NodeId id, std::string_view peer_address) const {
  const auto has_other_address = [&](const Membership& membership) {
    const Member* member = membership.FindMember(id);
    return member != nullptr && member->peer_address != peer_address;
  };
  return has_other_address(GetSettledMembership()) || has_other_address(GetMembership());
}

void RaftLog::UpdateQuorum() {
  quorum_ = Quorum(GetMembership());
  // Release 0.1.0 changes the voters in one entry, which is joint until it is committed. An entry
  // that starts an epoch is no change: it founds a group, or forces a new one.
  const bool starts_epoch =
      std::ranges::count(epoch_starts_, GetMembershipIndex(), &LogPosition::index) > 0;
  if (HasUncommittedMembership() && !starts_epoch)
    quorum_.AddVoterSet(memberships_.end()[-2].membership.ListVoterIds());
}

Status RaftLog::AppendEntry(LogEntry entry) {
  const LogPosition position = entry.GetPosition();
  const LogPosition last = GetLastPosition();
  CHECK(position.index == last.index + 1 && position.epoch >= last.epoch,
        "entry ({}, {}) does not follow ({}, {})", position.epoch, position.index, last.epoch,
        last.index);
  if (entry.GetType() == EntryType::kMembership) {
    ASSIGN_OR_RETURN(Membership membership, DecodeMembership(entry.GetPayload()));
    memberships_.push_back({position.index, std::move(membership)});
  }
  if (position.epoch > last.epoch) epoch_starts_.push_back(position);
  last_index_ = position.index;
  checksums_.push_back(entry.GetChecksum());
  offsets_.AppendEntries(last_index_, entry.GetEncoded().size());
  if (entry.GetType() == EntryType::kMembership) UpdateQuorum();
  if (untaken_writes_.empty()) BeginWrite();
  untaken_writes_.back().entries.push_back(std::move(entry));
  pending_writes_.back().last_index = last_index_;
  return MakeOkStatus();
}

Status RaftLog::MergeEntries(std::vector<LogEntry> entries, LogIndex fixed_index) {
  for (LogEntry& entry : entries) {
    CHECK(!HasOtherEntry(entry.GetPosition(), entry.GetChecksum()),
          "the log holds another entry ({}, {})", entry.GetEpoch(), entry.GetIndex());
    if (HasPosition(entry.GetPosition())) continue;
    const LogIndex index = entry.GetIndex();
    if (index <= fixed_index) {
      return MakeError(StatusCode::kDataCorrupted,
                       "entry ({}, {}) contradicts the local entry of epoch {}: commit_index={}",
                       entry.GetEpoch(), index, GetPosition(index).epoch, commit_index_);
    }
    if (index <= last_index_) TruncateAfter(index - 1);
    RETURN_IF_ERROR(AppendEntry(std::move(entry)));
  }
  return MakeOkStatus();
}

void RaftLog::TruncateAfter(LogIndex index) {
  CHECK(index >= commit_index_ && index < last_index_,
        "cannot truncate after index={}: commit_index={}, last_index={}", index, commit_index_,
        last_index_);
  for (; last_index_ > index; last_index_ = last_index_ - 1) {
    truncated_checksums_.emplace(GetPosition(last_index_), checksums_.back());
    checksums_.pop_back();
  }
  durable_index_ = std::min(durable_index_, index);
  offsets_.TruncateAfter(index);
  while (epoch_starts_.back().index > index) epoch_starts_.pop_back();
  while (memberships_.back().index > index) memberships_.pop_back();
  UpdateQuorum();
  for (PendingWrite& write : pending_writes_) write.last_index = std::min(write.last_index, index);
  BeginWrite();
  untaken_writes_.back().truncate_after_index = index;
}

void RaftLog::AdvanceCommitIndex(LogIndex index) {
  CHECK(index <= last_index_, "commit index {} exceeds last_index={}", index, last_index_);
  commit_index_ = std::max(commit_index_, index);
  while (checksums_.size() > last_index_ - commit_index_ + kCommittedChecksumCount)
    checksums_.pop_front();
  if (!truncated_checksums_.empty()) {
    truncated_checksums_.erase(truncated_checksums_.begin(),
                               truncated_checksums_.upper_bound(GetPosition(commit_index_)));
  }
  while (memberships_.size() > 1 && memberships_[1].index <= commit_index_) {
    memberships_.pop_front();
    UpdateQuorum();
  }
}

void RaftLog::HandlePurge(LogIndex index) {
  if (index <= GetBasePosition().index) return;
  CHECK(index <= std::min(commit_index_, durable_index_),
        "cannot purge index={}: commit_index={}, durable_index={}", index, commit_index_,
        durable_index_);
  const LogPosition base = GetPosition(index);
  base_checksum_ = FindChecksum(index);
  std::erase_if(epoch_starts_, [&](LogPosition start) { return start.epoch < base.epoch; });
  epoch_starts_.front() = base;
  offsets_.PurgeThrough(index);
}

std::vector<LogWrite> RaftLog::TakeWrites() { return std::exchange(untaken_writes_, {}); }

void RaftLog::HandleWritten(uint64_t write_id) {
  while (!pending_writes_.empty() && pending_writes_.front().id <= write_id) {
    durable_index_ = pending_writes_.front().last_index;
    pending_writes_.pop_front();
  }
}

void RaftLog::BeginWrite() {
  untaken_writes_.push_back({.id = ++last_write_id_});
  pending_writes_.push_back({.id = last_write_id_, .last_index = last_index_});
}

}  // namespace tallydb
