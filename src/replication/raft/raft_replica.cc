#include "replication/raft/raft_replica.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tallydb {

RaftReplica::RaftReplica(RaftContext& context)
    : context_(context),
      next_join_time_(context.now),
      next_query_time_(context.now + context.options.election_timeout) {}

MonotonicTime RaftReplica::GetDeadline() const {
  return std::min({IsJoining() ? next_join_time_ : kNoDeadline, next_query_time_,
                   next_growth_notice_time_, health_probe_.GetDeadline()});
}

bool RaftReplica::HasMoved() const {
  return !context_.log.FindMember(context_.GetSelfId())->HasAddressesOf(context_.options.self);
}

bool RaftReplica::IsJoining() const {
  return !context_.GetState().has_joined && !context_.options.join_addresses.empty();
}

NodeId RaftReplica::GetPrimaryId() const {
  return primary_epoch_ == context_.GetEpoch() ? primary_id_ : NodeId{};
}

Status RaftReplica::HandleAppendRequest(const wire::Message& message,
                                        std::vector<LogEntry> entries) {
  const wire::AppendRequest& request = message.append_request();
  RaftLog& log = context_.log;
  const LogPosition previous = DecodePosition(request.previous_position());
  RETURN_IF_ERROR(ValidateEntries(previous, entries, context_.GetEpoch()));
  if (GetPrimaryId() == NodeId{}) {
    primary_epoch_ = context_.GetEpoch();
    primary_commit_index_ = LogIndex{};
    primary_id_ = NodeId{message.sender_id()};
    primary_address_ = message.sender_address();
    received_index_ = log.GetCommitIndex();
    round_ = 0;
    primary_send_time_nanoseconds_ = request.send_time_nanoseconds();
    has_pending_response_ = true;
  } else if (primary_id_ != NodeId{message.sender_id()}) {
    return MakeError(StatusCode::kProtocolViolation, "nodes {} and {} both claim epoch {}",
                     primary_id_, message.sender_id(), context_.GetEpoch());
  }
  round_ = std::max(round_, request.round());
  primary_send_time_nanoseconds_ =
      std::max(primary_send_time_nanoseconds_, request.send_time_nanoseconds());
  contact_time_ = context_.now;
  next_join_time_ = context_.now + context_.options.election_timeout;
  if (request.requests_commit_delay()) health_probe_.Activate();
  if (request.requests_bandwidth_probe()) bandwidth_probe_.HandleRequest(primary_id_);
  link_monitor_.HandlePrimaryContact(primary_id_);
  ObserveCommitIndex(request);
  if (request.requests_response()) has_pending_response_ = true;
  if (!log.HasPosition(DecodePosition(request.acknowledged_position()))) {
    context_.SetHasLostEntries(true);
    if (request.recipient_boot_nonce() == context_.boot_nonce) context_.HandleMemoryRollback();
  }
  if (HandleConflictingEntry(request, entries) || context_.RestartIfPositionWasPrepared(entries))
    return MakeOkStatus();
  if (request.recipient_boot_nonce() == context_.boot_nonce) RecordCatchUpIndex(request);

  const LogIndex known_index = std::max(log.GetCommitIndex(), received_index_);
  LogIndex verified_index{};
  if (log.HasPosition(previous)) {
    RETURN_IF_ERROR(context_.CheckAppliedEntry(previous, entries));
    // A probe can lack the checksum that the request with the next entries will have.
    const bool awaits_checksum =
        entries.empty() && request.previous_checksum() == 0 && !request.is_log_start();
    if (!awaits_checksum) verified_index = previous.index + entries.size();
    RETURN_IF_ERROR(log.MergeEntries(std::move(entries), known_index));
    received_index_ = std::max(received_index_, verified_index);
  } else {
    RejectRequest(request, previous);
  }
  AdvanceCommitIndex(request, verified_index);
  return MakeOkStatus();
}

void RaftReplica::HandleFetchedEntries() {
  received_index_ = std::max(received_index_, context_.log.GetCommitIndex());
}

void RaftReplica::RecordCatchUpIndex(const wire::AppendRequest& request) {
  const LogIndex index{request.catch_up_index()};
  if (index == LogIndex{}) return;
  if (!context_.catch_up_index) context_.catch_up_index = index;
  if (request.confirms_recipient() && !context_.confirmation_bound)
    context_.confirmation_bound = {context_.GetEpoch(), index};
}

bool RaftReplica::HandleConflictingEntry(const wire::AppendRequest& request,
                                         const std::vector<LogEntry>& entries) {
  const RaftLog& log = context_.log;
  const LogPosition previous = DecodePosition(request.previous_position());
  const std::optional<LogPosition> conflict =
      log.FindReusedPosition(previous, request.previous_checksum(), entries);
  if (!conflict) return false;
  if (conflict->epoch == context_.GetEpoch()) {
    // The primary has forgotten this node's entry, which can be committed.
    wire::Message message;
    message.mutable_append_response()->set_has_conflicting_entry(true);
    SendResponse(message);
  } else if (conflict == previous && previous.index > received_index_ && !request.is_log_start()) {
    RejectRequest(request,
                  log.GetPosition(log.GetCommitIndex()));  // Earlier entries can differ too.
  } else if (conflict->index > log.GetCommitIndex() ||
             conflict->index <= LogIndex{request.commit_index()}) {
    context_.DiscardConflictingEntry(*conflict);
  }
  return true;
}

// The primary can have forgotten entries up to received_index_ and have committed others, so a
// commit index counts only together with a checksum.
void RaftReplica::AdvanceCommitIndex(const wire::AppendRequest& request, LogIndex verified_index) {
  RaftLog& log = context_.log;
  const LogIndex commit_index{request.commit_index()};
  log.AdvanceCommitIndex(std::min(commit_index, verified_index));
  // A heartbeat can overtake the entries that it reports as committed.
  if (commit_index >= primary_commit_index_) {
    primary_commit_index_ = commit_index;
    primary_commit_checksum_ = request.commit_checksum();
  }
  if (primary_commit_index_ > log.GetCommitIndex() && primary_commit_index_ <= received_index_ &&
      log.HasEntry(log.GetPosition(primary_commit_index_), primary_commit_checksum_)) {
    log.AdvanceCommitIndex(primary_commit_index_);
  }
}

// A request can have waited in a socket for any time, so its commit index is as old as the response
// that it echoes.
void RaftReplica::ObserveCommitIndex(const wire::AppendRequest& request) {
  if (request.recipient_boot_nonce() != context_.boot_nonce ||
      request.response_time_nanoseconds() == 0)
    return;
  const MonotonicTime time = std::clamp(
      MonotonicTime(Duration(request.response_time_nanoseconds())), MonotonicTime(), context_.now);
  context_.ObserveCommitIndex(LogIndex{request.commit_index()}, time);
  // The request can have followed that response by a heartbeat interval.
  context_.primary_round_trip = std::clamp(context_.now - time - context_.GetHeartbeatInterval(),
                                           Duration(), context_.options.election_timeout);
}

void RaftReplica::RejectRequest(const wire::AppendRequest& request, LogPosition bound) {
  if (request.is_log_start() && !request.defers_seed())
    context_.output.seed_source_address = primary_address_;
  const RaftLog& log = context_.log;
  const LogPosition hint = log.FindLastPossibleMatch(bound).value_or(log.GetBasePosition());
  wire::Message message;
  auto& rejection = *message.mutable_append_response()->mutable_rejection();
  rejection.set_stream_id(request.stream_id());
  EncodePosition(hint, *rejection.mutable_hint_position());
  SendResponse(message);
}

void RaftReplica::ForwardJoinRequest(const wire::JoinRequest& request) {
  if (GetPrimaryId() == NodeId{} || request.is_forwarded()) return;
  wire::Message message;
  *message.mutable_join_request() = request;
  message.mutable_join_request()->set_is_forwarded(true);
  context_.SendMessage(NodeId{}, primary_address_, message);
}

void RaftReplica::RedirectMembershipQuery(const wire::Message& query) {
  wire::Message reply;
  reply.mutable_primary_redirect()->set_peer_address(primary_address_);
  context_.SendReply(query, reply);
}

void RaftReplica::HandleRemovalNotice(const wire::RemovalNotice& notice) {
  const LogPosition position = DecodePosition(notice.position());
  if (!context_.log.HasPosition(position)) context_.SetRemovalPosition(position);
}

void RaftReplica::HandleTimer() {
  if (IsJoining() && context_.now >= next_join_time_) SendJoinRequests();
  if (context_.now >= next_query_time_) SendMembershipQueries();
  if (context_.now >= next_growth_notice_time_) SendGrowthNotices();
  health_probe_.HandleTimer();
}

// An only voter elects itself sooner after its start than the group elects a primary.
void RaftReplica::SendGrowthNotices() {
  const Duration interval = context_.GetHeartbeatInterval();
  next_growth_notice_time_ = context_.now + interval;
  context_.SendGrowthNotices(/*has_primary=*/GetPrimaryId() != NodeId{} &&
                             context_.now < contact_time_ + 2 * interval);
}

// Nothing reaches a node that has moved, or that was removed and has missed the entry.
void RaftReplica::SendMembershipQueries() {
  const RaftOptions& options = context_.options;
  next_query_time_ = context_.now + options.election_timeout;
  if (!context_.IsMember() ||
      (context_.now < contact_time_ + options.election_timeout && !HasMoved()))
    return;
  std::set<std::string> addresses(options.join_addresses.begin(), options.join_addresses.end());
  for (const Member& member : context_.log.GetMembership().members) {
    if (member.id != options.self.id)
      addresses.emplace(context_.address_book.GetAddress(member.id, member.peer_address));
  }
  if (!redirect_address_.empty()) addresses.insert(std::exchange(redirect_address_, {}));
  addresses.erase(options.self.peer_address);
  wire::Message message;
  message.mutable_membership_query()->set_sql_address(options.self.sql_address);
  for (const std::string& address : addresses) context_.SendMessage(NodeId{}, address, message);
}

void RaftReplica::SendJoinRequests() {
  next_join_time_ = context_.now + 2 * context_.GetHeartbeatInterval();
  for (const std::string& address : context_.options.join_addresses) SendJoinRequest(address);
}

void RaftReplica::SendJoinRequest(std::string_view peer_address) {
  wire::Message message;
  const Member& self = context_.options.self;
  wire::JoinRequest& request = *message.mutable_join_request();
  EncodeMember(self,
               self.is_log_only ? *request.mutable_log_only_member() : *request.mutable_member());
  context_.SendMessage(NodeId{}, peer_address, message);
}

void RaftReplica::Flush() {
  if (GetPrimaryId() == NodeId{}) return;
  if (has_pending_response_ || GetDurableMatchIndex() > reported_durable_index_) {
    wire::Message message;
    SendResponse(message);
  }
}

LogIndex RaftReplica::GetDurableMatchIndex() const {
  return std::min(received_index_, context_.log.GetDurableIndex());
}

void RaftReplica::SendResponse(wire::Message& message) {
  has_pending_response_ = false;
  reported_durable_index_ = GetDurableMatchIndex();
  wire::AppendResponse& response = *message.mutable_append_response();
  response.set_received_index(ToInteger(received_index_));
  EncodePosition(context_.log.GetPosition(reported_durable_index_),
                 *response.mutable_durable_position());
  response.set_durable_checksum(context_.log.FindChecksum(reported_durable_index_));
  response.set_round(round_);
  // The suspension began after the request was sent.
  const Duration lease = context_.GetLeaseDuration();
  response.set_lease_expiry_nanoseconds(
      static_cast<int64_t>(static_cast<uint64_t>(primary_send_time_nanoseconds_) + lease.count()));
  response.set_applied_index(ToInteger(context_.apply_progress.applied_index));
  response.set_staged_index(ToInteger(context_.apply_progress.staged_index));
  response.set_has_lost_entries(context_.CanHaveLostEntriesFlag());
  response.set_is_confirmed(context_.confirmation_bound.has_value());
  response.set_has_lost_vote(context_.GetState().has_lost_vote);
  response.set_response_time_nanoseconds(context_.now.time_since_epoch().count());
  response.set_is_rebuilding(context_.apply_progress.is_rebuilding);
  const bool has_format_5 = context_.log.GetMembership().group_format >= GroupFormat::kVersion5;
  if (context_.engine_durable_index) {
    response.set_engine_durable_index(ToInteger(*context_.engine_durable_index));
  } else if (has_format_5) {
    response.set_lacks_retained_engine(!context_.has_retained_engine);
  }
  response.set_is_disk_stalled(has_format_5 && context_.health.is_disk_stalled);
  link_monitor_.AddUnreachableVoters(response);
  response.set_log_start_index(ToInteger(context_.log.GetBasePosition().index));
  response.set_fitness(ToInteger(context_.health.fitness));
  response.set_disk_space_level(ToInteger(context_.health.disk_space_level));
  if (health_probe_.IsActive()) {
    response.set_commit_delay_nanoseconds(context_.health.GetCommitDelay(context_.now).count());
    if (has_format_5) {
      response.set_core_count(context_.health.load.core_count);
      response.set_stolen_share(context_.health.load.stolen_share);
      response.set_runnable_share(context_.health.load.runnable_share);
    }
  }
  response.set_transfer_duration_nanoseconds(bandwidth_probe_.GetTransferDuration().count());
  context_.SendMessage(primary_id_, primary_address_, message);
}

}  // namespace tallydb
