#include "replication/raft/raft_repair.h"

#include <algorithm>
#include <utility>

namespace tallydb {

std::optional<DonorCondition> RaftRepair::GetDonorCondition(NodeId candidate_id,
                                                            LogPosition last_position) const {
  const RaftPersistentState& state = context_.GetState();
  if (!state.has_lost_entries ||
      (HasDonor() && !donor_->is_log_donor &&
       context_.now < donor_->last_response_time + context_.options.election_timeout)) {
    return std::nullopt;
  }
  if (state.has_lost_vote) {
    // A third voter can have received the forgotten vote after its response to the candidate.
    for (const Member& member : context_.log.ListMembers()) {
      if (member.id != candidate_id && member.id != context_.GetSelfId() &&
          context_.log.CanBeVoter(member.id))
        return std::nullopt;
    }
  }
  if (state.loss.position_bound && last_position >= *state.loss.position_bound)
    return DonorCondition::kReachesBound;
  return state.loss.excludes_other_old_disks ? DonorCondition::kIntersectingVotes
                                             : DonorCondition::kOnlyOtherVoter;
}

std::string RaftRepair::DescribeLoss() const {
  const RaftPersistentState& state = context_.GetState();
  if (!state.has_lost_entries) return "";
  if (!context_.applied_entry_conflict.IsOk())
    return std::string(context_.applied_entry_conflict.GetMessage());
  if (state.has_lost_vote && context_.log.GetMembership().GetVoterCount() > 2) {
    return "this node has lost its vote, and waits until every other voter has answered a primary. "
           "Start the missing voters, or replace this node. If half of the voters have lost their "
           "votes, see \"Lost majority\" in runbooks.md";
  }
  return "this node has lost log entries. " + DescribeRepairCondition(state.loss);
}

MonotonicTime RaftRepair::GetDeadline() const {
  return HasDonor() ? donor_->retry_time.value_or(kNoDeadline) : kNoDeadline;
}

void RaftRepair::HandleOffer(const wire::Message& message) {
  const wire::RepairOffer& offer = message.repair_offer();
  // An offer to an earlier process can precede the entries that this node has lost.
  if (offer.recipient_boot_nonce() != context_.boot_nonce) return;
  const std::optional<DonorCondition> condition =
      GetDonorCondition(NodeId{message.sender_id()}, DecodePosition(offer.last_position()));
  if (!condition || offer.donor_condition() < ToInteger(*condition)) return;
  donor_ = Donor{.id = NodeId{message.sender_id()},
                 .peer_address = message.sender_address(),
                 .epoch = context_.GetEpoch(),
                 .last_position = DecodePosition(offer.last_position()),
                 .last_checksum = offer.last_checksum(),
                 .hint_position = context_.log.GetLastPosition(),
                 .last_response_time = context_.now};
}

void RaftRepair::SetLogDonor(NodeId id, const std::string& peer_address) {
  if (id != NodeId{} && id == GetLogDonorId()) return;
  donor_.reset();
  if (id == NodeId{}) return;
  donor_ = Donor{.id = id,
                 .peer_address = peer_address,
                 .epoch = context_.GetEpoch(),
                 .hint_position = context_.log.GetLastPosition(),
                 .is_log_donor = true};
}

Status RaftRepair::HandleResponse(const wire::Message& message, std::vector<LogEntry> entries) {
  const wire::RepairResponse& response = message.repair_response();
  if (!HasDonor()) return MakeOkStatus();
  if (donor_->is_log_donor) {
    // The sender can be a former donor, whose message took longer than the donor's timeout.
    if (!response.has_previous_position()) return MakeOkStatus();
    // Only the primary can replace an entry by an uncommitted one.
    std::erase_if(entries, [&](const LogEntry& entry) {
      return entry.GetIndex() > LogIndex{response.commit_index()};
    });
  } else if (DecodePosition(response.last_position()) != donor_->last_position) {
    return MakeOkStatus();  // Two logs with the same last position are equal.
  }
  donor_->last_response_time = context_.now;
  if (!response.has_previous_position()) {
    context_.output.seed_source_address = donor_->peer_address;
    return MakeOkStatus();
  }
  RaftLog& log = context_.log;
  const LogPosition previous = DecodePosition(response.previous_position());
  RETURN_IF_ERROR(ValidateEntries(previous, entries, context_.GetEpoch()));
  LogPosition hint;
  if (const auto conflict =
          log.FindReusedPosition(previous, response.previous_checksum(), entries)) {
    // Only a primary can show that a committed entry is excluded.
    if (conflict->index <= log.GetCommitIndex()) return MakeOkStatus();
    context_.DiscardConflictingEntry(*conflict);
  }
  if (context_.RestartIfPositionWasPrepared(entries)) return MakeOkStatus();
  if (log.HasPosition(previous)) {
    RETURN_IF_ERROR(context_.CheckAppliedEntry(previous, entries));
    hint = entries.empty() ? previous : entries.back().GetPosition();
    RETURN_IF_ERROR(log.MergeEntries(std::move(entries), log.GetCommitIndex()));
    log.AdvanceCommitIndex(std::min(LogIndex{response.commit_index()}, hint.index));
  } else {
    hint = log.FindLastPossibleMatch(previous).value_or(log.GetBasePosition());
  }
  if (donor_->is_log_donor) hint = std::max(hint, log.GetPosition(log.GetCommitIndex()));
  // A duplicate response must not start a second chain of requests. A new one can have only the
  // entry at the hint, if that ends a segment.
  const bool has_new_start = std::exchange(donor_->previous_position, previous) != previous;
  if (std::exchange(donor_->hint_position, hint) != hint || has_new_start)
    donor_->retry_time.reset();
  return MakeOkStatus();
}

void RaftRepair::HandleTimer() {
  if (context_.now >= GetDeadline()) donor_->retry_time.reset();
}

void RaftRepair::Flush() {
  if (!HasDonor() || context_.log.HasPendingWrites()) return;
  if (!donor_->is_log_donor &&
      context_.log.HasEntry(donor_->last_position, donor_->last_checksum)) {
    context_.FinishRepair();
    donor_.reset();
  } else if (!donor_->retry_time) {
    const Duration timeout = context_.options.election_timeout;
    donor_->retry_time =
        context_.now +
        (donor_->is_log_donor ? LogOnlyCatchUp::kLogDonorTimeoutFactor * timeout : timeout / 2);
    wire::Message message;
    EncodePosition(donor_->hint_position,
                   *message.mutable_repair_request()->mutable_hint_position());
    context_.SendMessage(donor_->id, donor_->peer_address, message);
  }
}

void RaftRepair::HandleRequest(const wire::Message& message) {
  const RaftLog& log = context_.log;
  const NodeId sender_id{message.sender_id()};
  const std::optional<LogPosition> match =
      log.FindLastPossibleMatch(DecodePosition(message.repair_request().hint_position()));
  if (!match || match->index >= log.GetDurableIndex()) return SendResponse(sender_id, match, {});
  // The recipient compares the entry itself if its checksum is not in memory.
  const bool resends_match = match->index > log.GetBasePosition().index &&
                             log.FindChecksum(match->index, last_sent_checksums_[sender_id]) == 0;
  context_.output.log_reads.push_back(
      {.epoch = context_.GetEpoch(),
       .replica_id = sender_id,
       .first_index = resends_match ? match->index : match->index + 1,
       .last_index = log.GetDurableIndex(),
       .maximum_size_bytes = context_.options.maximum_message_size_bytes});
}

void RaftRepair::HandleLogRead(const LogRead& read, std::vector<LogEntry> entries) {
  const RaftLog& log = context_.log;
  if (entries.empty() || read.first_index <= log.GetBasePosition().index) {
    // The entry is purged or damaged.
    if (read.first_index <= log.GetCommitIndex()) SendResponse(read.replica_id, std::nullopt, {});
  } else if (log.HasPosition(entries.back().GetPosition())) {
    SendResponse(read.replica_id, log.GetPosition(read.first_index - 1), std::move(entries));
  }
}

void RaftRepair::SendResponse(NodeId recipient_id, std::optional<LogPosition> previous_position,
                              std::vector<LogEntry> entries) {
  const Member* recipient = context_.log.FindMember(recipient_id);
  if (recipient == nullptr) return;
  wire::Message message;
  wire::RepairResponse& response = *message.mutable_repair_response();
  EntryChecksum& last_sent = last_sent_checksums_[recipient_id];
  if (previous_position) {
    EncodePosition(*previous_position, *response.mutable_previous_position());
    response.set_previous_checksum(context_.log.FindChecksum(previous_position->index, last_sent));
  }
  if (!entries.empty()) last_sent = {entries.back().GetPosition(), entries.back().GetChecksum()};
  EncodePosition(context_.log.GetLastPosition(), *response.mutable_last_position());
  response.set_commit_index(ToInteger(context_.log.GetCommitIndex()));
  context_.SendMessage(recipient_id, recipient->peer_address, message, PeerChannel::kEntries,
                       std::move(entries));
}

}  // namespace tallydb
