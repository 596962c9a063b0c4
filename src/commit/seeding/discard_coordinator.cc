#include "commit/seeding/discard_coordinator.h"

#include <algorithm>

#include "base/coding.h"
#include "commit/storage/recovery.h"

namespace tallydb {
namespace {

// The request is empty. The response has two varints: the index after which the log starts, and the
// applied index of an intact engine, or zero. From group format 5, a third is the last index of the
// log. Release 0.3.0 sends at most one byte.
constexpr std::string_view kEngineDiscardMethod = "permit_engine_discard";
constexpr size_t kRequiredIntactEngineCount = 2;

}  // namespace

DiscardCoordinator::DiscardCoordinator(NodeContext& context,
                                       std::shared_ptr<StoppableExecutor> executor,
                                       std::function<std::shared_ptr<Pipeline>()> get_pipeline)
    : context_(context), executor_(std::move(executor)), get_pipeline_(std::move(get_pipeline)) {
  context_.environment.transport.SetRpcHandler(kEngineDiscardMethod, [this](const std::string&,
                                                                            RpcCallback respond) {
    executor_->Post([this, respond = std::move(respond)]() mutable { respond(AnswerRequest()); });
  });
}

DiscardCoordinator::~DiscardCoordinator() {
  context_.environment.transport.SetRpcHandler(kEngineDiscardMethod, nullptr);
}

void DiscardCoordinator::RequestPermission(const std::vector<std::string>& voter_addresses,
                                           StatusCallback callback) {
  if (callback_) return;
  callback_ = std::move(callback);
  // Two members can have one address while one of them moves. That process must count once.
  remaining_addresses_ = {voter_addresses.begin(), voter_addresses.end()};
  required_engine_count_ =
      std::clamp<size_t>(voter_addresses.size(), 1, kRequiredIntactEngineCount);
  intact_engine_indexes_.clear();
  log_ranges_.clear();
  highest_log_start_index_ = {};
  AskNextVoter();
}

void DiscardCoordinator::RequestOutdatedEnginePermission(Membership membership, LogIndex last_index,
                                                         StatusCallback callback) {
  if (callback_) return;
  outdated_engine_ = {membership, last_index};
  RequestPermission(ListOtherVoterAddresses(context_, std::move(membership)), std::move(callback));
}

void DiscardCoordinator::AskNextVoter() {
  if (remaining_addresses_.empty()) {
    const Status status =
        outdated_engine_ ? CheckOutdatedEngineIsRedundant() : CheckRemainingEngines();
    outdated_engine_.reset();
    return std::exchange(callback_, nullptr)(status);
  }
  const std::string address = remaining_addresses_.extract(remaining_addresses_.begin()).value();
  // The transport can call back after this object is destroyed.
  context_.environment.transport.Call(
      address, kEngineDiscardMethod, "", context_.options.election_timeout,
      [this, address, executor = executor_](const Result<std::string>& response) {
        executor->Post([this, address, response] { HandleResponse(address, response); });
      });
}

void DiscardCoordinator::HandleResponse(const std::string& address,
                                        const Result<std::string>& response) {
  if (response.GetStatus().GetCode() == StatusCode::kObjectInUse && !outdated_engine_)
    return std::exchange(callback_, nullptr)(response.GetStatus());
  if (response.IsOk()) {
    ByteReader reader(*response);
    const LogIndex log_start_index{reader.ReadVarint()};
    const LogIndex engine_index{reader.ReadVarint()};
    if (!reader.HasFailed()) {
      highest_log_start_index_ = std::max(highest_log_start_index_, log_start_index);
      const LogIndex last_index{reader.ReadVarint()};
      log_ranges_[address] = {log_start_index,
                              reader.HasFailed() ? LogIndex{UINT64_MAX} : last_index};
      if (engine_index != LogIndex{}) intact_engine_indexes_[address] = engine_index;
    }
  }
  AskNextVoter();
}

Status DiscardCoordinator::CheckRemainingEngines() const {
  // The log of this node starts at or before its durable point.
  ASSIGN_OR_RETURN(const DurablePoint own_point, context_.directory.ReadDurablePoint());
  const LogIndex required_index = std::max(highest_log_start_index_, own_point.position.index);
  const size_t engine_count = std::ranges::count_if(
      intact_engine_indexes_, [&](const auto& engine) { return engine.second >= required_index; });
  if (engine_count >= required_engine_count_) return MakeOkStatus();
  return MakeError(StatusCode::kObjectInUse,
                   "{} other voters must report an intact engine that holds entry {}, but {} did",
                   required_engine_count_, required_index, engine_count);
}

// False only if a gap separates `last_index` from the log of each current engine, and one exists.
bool DiscardCoordinator::CanLogsContinueEngine(LogIndex last_index) const {
  std::vector<LogRange> ranges;
  ranges.reserve(log_ranges_.size() + 1);
  for (const auto& [address, range] : log_ranges_) ranges.push_back(range);
  // Beside a retained engine, this is the new log.
  const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
  if (!pipeline) return true;
  const Log& log = pipeline->GetLog();
  ranges.push_back({log.GetStartPosition().index, log.GetLastPosition().index});
  std::ranges::sort(ranges, {}, &LogRange::start_index);
  for (const LogRange& range : ranges) {
    if (range.start_index <= last_index) last_index = std::max(last_index, range.last_index);
  }
  bool has_current_engine = false;
  for (const auto& [address, engine_index] : intact_engine_indexes_) {
    if (engine_index < highest_log_start_index_) continue;
    if (log_ranges_.at(address).start_index <= last_index) return true;
    has_current_engine = true;
  }
  return !has_current_engine;
}

Status DiscardCoordinator::CheckOutdatedEngineIsRedundant() const {
  const auto& [membership, last_index] = *outdated_engine_;
  if (!CanLogsContinueEngine(last_index)) return MakeOkStatus();
  RETURN_IF_ERROR(CheckRemainingEngines());
  std::set<std::string_view> zones;
  for (const Member& member : membership.members) {
    const auto engine = intact_engine_indexes_.find(member.peer_address);
    if (engine != intact_engine_indexes_.end() && engine->second >= highest_log_start_index_)
      zones.insert(member.zone);
  }
  const Member* self = membership.FindMember(context_.node_id);
  if (zones.size() != 1 || self == nullptr || self->zone.empty() || zones.contains(self->zone) ||
      zones.contains(""))
    return MakeOkStatus();
  return MakeError(StatusCode::kObjectInUse, "all other intact engines are in zone \"{}\"",
                   *zones.begin());
}

Result<std::string> DiscardCoordinator::AnswerRequest() const {
  ASSIGN_OR_RETURN(const bool is_discarded, context_.directory.IsWaitingForSeed());
  if (is_discarded || (callback_ && !outdated_engine_)) {
    return MakeError(StatusCode::kObjectInUse, "node {} replaces its own copy first",
                     context_.options.peer_address);
  }
  const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
  if (!pipeline) return MakeUnavailableError();
  // A node that has not caught up can have an empty or old disk.
  const bool is_intact = pipeline->HasEngine() && !context_.damage.HasEngineDamage() &&
                         context_.publisher.GetRoleAndEpoch().first != NodeRole::kUnavailable;
  std::string response;
  AppendVarint(response, ToInteger(pipeline->GetLog().GetStartPosition().index));
  AppendVarint(response, is_intact ? ToInteger(pipeline->GetApplier().GetAppliedIndex()) : 0);
  pipeline->GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
    if (raft.GetMembership().group_format >= GroupFormat::kVersion5)
      AppendVarint(response, ToInteger(raft.GetLastPosition().index));
  });
  return response;
}

}  // namespace tallydb
