#include "commit/large_write/replica_readiness.h"

#include <algorithm>
#include <set>
#include <vector>

#include "base/coding.h"
#include "replication/membership/quorum.h"

namespace tallydb {

// A request has three varints: the epoch and the number of the large write, and 1 to flush the
// memtable. A response has three too: the StagedFileState, LargeWriteStager::GetProgressCount, and
// 1 if the flush was long.
enum class StagedFileState : uint8_t { kUnverified = 0, kVerified = 1, kNoFiles = 2 };

namespace {

constexpr Duration kRequestInterval = std::chrono::milliseconds(20);

std::string EncodeResponse(StagedFileState state, uint64_t progress_count, bool is_long_flush) {
  std::string response;
  AppendVarint(response, ToInteger(state));
  AppendVarint(response, progress_count);
  AppendVarint(response, is_long_flush ? 1 : 0);
  return response;
}

}  // namespace

void ReadinessResponder::HandleRequest(const std::string& request, RpcCallback respond) {
  ByteReader reader(request);
  const LargeWriteId id{Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}};
  const bool flushes_memtable = reader.ReadVarint() != 0;
  if (reader.HasFailed()) {
    return respond(
        MakeError(StatusCode::kProtocolViolation, "malformed {} request", kReadyLargeCommitMethod));
  }
  const StagedFileState state = stager_.IsBatch(id)              ? StagedFileState::kNoFiles
                                : stager_.ExtendVerification(id) ? StagedFileState::kVerified
                                                                 : StagedFileState::kUnverified;
  if (state == StagedFileState::kUnverified) {
    if (Status status = StartVerification(id); !status.IsOk()) return respond(std::move(status));
  }
  const uint64_t progress_count = stager_.GetProgressCount();
  if (!flushes_memtable || state == StagedFileState::kNoFiles)
    return respond(EncodeResponse(state, progress_count, /*is_long_flush=*/false));
  maintenance_.FlushMemtable(
      [state, progress_count, respond = GuaranteedCallback(std::move(respond))](
          bool is_long) mutable { respond(EncodeResponse(state, progress_count, is_long)); });
}

// Files that do not exist yet are verified at the end of their build.
Status ReadinessResponder::StartVerification(LargeWriteId id) {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(failed_id_, {}) == id)
      return MakeError(StatusCode::kObjectNotInPrerequisiteState, "the verification has failed");
    if (is_verifying_ || !stager_.GetStagedIds().contains(id)) return MakeOkStatus();
    is_verifying_ = true;
  }
  stager_.VerifyBeforeCommit(id, [this, id] {
    const std::lock_guard lock(mutex_);
    is_verifying_ = false;
    if (!stager_.ExtendVerification(id)) failed_id_ = id;
  });
  return MakeOkStatus();
}

struct ReplicaReadiness::Replica {
  StagedFileState state = StagedFileState::kUnverified;
  uint64_t progress_count = 0;
  MonotonicTime progress_time;
  MonotonicTime request_time = MonotonicTime::min();
  bool is_requested = false;
  bool has_failed = false;
  int flush_round = 0;  // Of its last response.
  bool is_long_flush = false;
};

ReplicaReadiness::ReplicaReadiness(NodeContext& context, ReplicationDriver& driver, LargeWriteId id)
    : context_(context), driver_(driver), id_(id) {}

void ReplicaReadiness::StartFlushRound() { ++flush_round_; }

bool ReplicaReadiness::PollRound() {
  Membership membership;
  std::vector<ReplicaStatus> statuses;
  driver_.HandleInput([&](Raft& raft, MonotonicTime) {
    membership = raft.GetMembership();
    statuses = raft.GetReplicaStatuses();
  });
  if (membership.group_format < GroupFormat::kVersion5) return true;

  const MonotonicTime now = context_.GetTime();
  const std::lock_guard lock(*mutex_);
  std::set<NodeId> ready_ids = {context_.node_id};
  bool has_pending_voter = false;
  for (const ReplicaStatus& status : statuses) {
    if (status.member.is_log_only || !status.is_active || status.apply_progress.is_rebuilding)
      continue;
    std::shared_ptr<Replica>& replica = replicas_[status.member.id];
    if (!replica) replica = std::make_shared<Replica>(Replica{.progress_time = now});
    if (replica->has_failed) continue;
    const bool is_flushed = replica->flush_round == flush_round_;
    if (replica->state == StagedFileState::kNoFiles ||
        (replica->state == StagedFileState::kVerified && is_flushed)) {
      ready_ids.insert(status.member.id);
    } else if (status.member.IsVoter()) {
      const bool is_stalled = replica->state == StagedFileState::kUnverified &&
                              now - replica->progress_time >= context_.options.disk_timeout;
      has_pending_voter |= !is_stalled && (flush_round_ == 0 || !is_flushed);
    }
    // The requests to a replica that is ready extend its verification.
    const bool is_due =
        flush_round_ == 0 ? now - kRequestInterval >= replica->request_time : !is_flushed;
    if (is_due && !replica->is_requested && replica->state != StagedFileState::kNoFiles)
      SendRequest(status.member.peer_address, replica);
  }
  // Beside log-only voters, the writers do not wait for an engine that stops applying entries.
  return !has_pending_voter || membership.HasLogOnlyVoter() ||
         Quorum(membership).HasMajority([&](NodeId id) { return ready_ids.contains(id); });
}

bool ReplicaReadiness::HasFiles() const {
  const std::lock_guard lock(*mutex_);
  return std::ranges::any_of(replicas_, [](const auto& entry) {
    return entry.second->state == StagedFileState::kVerified;
  });
}

bool ReplicaReadiness::HasLongFlush() const {
  const std::lock_guard lock(*mutex_);
  return std::ranges::any_of(replicas_, [this](const auto& entry) {
    return entry.second->flush_round == flush_round_ && entry.second->is_long_flush;
  });
}

// Requires the mutex.
void ReplicaReadiness::SendRequest(const std::string& address,
                                   const std::shared_ptr<Replica>& replica) {
  std::string request;
  AppendVarint(request, ToInteger(id_.epoch));
  AppendVarint(request, ToInteger(id_.index));
  AppendVarint(request, flush_round_ > 0 ? 1 : 0);
  replica->is_requested = true;
  replica->request_time = context_.GetTime();
  context_.environment.transport.Call(
      address, kReadyLargeCommitMethod, std::move(request), 2 * context_.options.disk_timeout,
      [mutex = mutex_, replica, flush_round = flush_round_](const Result<std::string>& response) {
        ByteReader reader(response.IsOk() ? std::string_view(*response) : std::string_view());
        const auto state = static_cast<StagedFileState>(reader.ReadVarint());
        const uint64_t progress_count = reader.ReadVarint();
        const bool is_long_flush = reader.ReadVarint() != 0;
        const std::lock_guard lock(*mutex);
        replica->is_requested = false;
        replica->has_failed = reader.HasFailed();
        if (replica->has_failed) return;
        replica->state = state;
        replica->flush_round = flush_round;
        replica->is_long_flush = is_long_flush;
        if (std::exchange(replica->progress_count, progress_count) != progress_count)
          replica->progress_time = replica->request_time;
      });
}

}  // namespace tallydb
