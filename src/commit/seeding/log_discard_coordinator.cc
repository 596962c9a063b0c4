#include "commit/seeding/log_discard_coordinator.h"

#include <algorithm>
#include <array>

namespace tallydb {
namespace {

constexpr std::string_view kGetMembershipMethod = "get_membership";
// These two succeed on a voter with HasIntactLog, and with HasCompleteLog.
constexpr std::string_view kIntactLogMethod = "permit_corrupted_log_discard";
constexpr std::string_view kCompleteLogMethod = "permit_unreadable_log_discard";
constexpr std::array kLogDiscardMethods = {kGetMembershipMethod, kIntactLogMethod,
                                           kCompleteLogMethod};
// The format version of a request.
constexpr std::string_view kLogDiscardRequest = "\x02";

}  // namespace

LogDiscardCoordinator::LogDiscardCoordinator(
    NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
    std::function<std::shared_ptr<Pipeline>()> get_pipeline)
    : context_(context), executor_(std::move(executor)), get_pipeline_(std::move(get_pipeline)) {
  for (const std::string_view method : kLogDiscardMethods) {
    context_.environment.transport.SetRpcHandler(
        method, [this, method](const std::string&, RpcCallback respond) {
          executor_->Post([this, method, respond = std::move(respond)]() mutable {
            respond(AnswerRequest(method));
          });
        });
  }
}

LogDiscardCoordinator::~LogDiscardCoordinator() {
  for (const std::string_view method : kLogDiscardMethods)
    context_.environment.transport.SetRpcHandler(method, nullptr);
}

void LogDiscardCoordinator::RequestPermission(const LogLoss& loss,
                                              const DurablePoint& durable_point,
                                              StatusCallback callback) {
  CHECK(!callback_, "node {} already asks to discard its log", context_.node_id);
  callback_ = std::move(callback);
  loss_ = loss;
  if (durable_point.position >= newest_point_.position) newest_point_ = durable_point;
  std::vector<std::string> addresses =
      ListPeerAddresses(context_, newest_point_.membership.membership);
  // The members can have moved to the join addresses.
  for (std::string& address : ListPeerAddresses(context_, Membership())) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(std::move(address));
  }
  CallPeers(addresses, kGetMembershipMethod, &LogDiscardCoordinator::HandleMemberships);
}

void LogDiscardCoordinator::CallPeers(const std::vector<std::string>& addresses,
                                      std::string_view method,
                                      void (LogDiscardCoordinator::*next_step)(const Responses&)) {
  if (addresses.empty()) return (this->*next_step)({});
  struct Round {
    size_t pending_count = 0;
    Responses responses;
  };
  const auto round = std::make_shared<Round>(Round{.pending_count = addresses.size()});
  for (const std::string& address : addresses) {
    // The transport can call back after this object is destroyed.
    context_.environment.transport.Call(
        address, method, std::string(kLogDiscardRequest), context_.options.election_timeout,
        [this, executor = executor_, address, round,
         next_step](const Result<std::string>& response) {
          executor->Post([this, address, round, next_step, response] {
            if (response.IsOk()) round->responses.emplace(address, *response);
            if (--round->pending_count == 0) (this->*next_step)(round->responses);
          });
        });
  }
}

void LogDiscardCoordinator::HandleMemberships(const Responses& responses) {
  donor_addresses_.clear();
  for (const auto& [address, response] : responses) {
    const Result<DurablePoint> point = DecodeDurablePoint(response);
    if (!point.IsOk()) continue;
    if (loss_.position_bound && point->position >= *loss_.position_bound)
      donor_addresses_.insert(address);
    if (point->position >= newest_point_.position &&
        !ListOtherVoterAddresses(context_, point->membership.membership).empty()) {
      newest_point_ = *point;
    }
  }
  voter_addresses_ = ListOtherVoterAddresses(context_, newest_point_.membership.membership);
  if (voter_addresses_.empty()) return FinishRequest(/*is_permitted=*/false);
  CallPeers(voter_addresses_, kIntactLogMethod, &LogDiscardCoordinator::HandleIntactLogs);
}

void LogDiscardCoordinator::HandleIntactLogs(const Responses& responses) {
  const bool has_donor = std::ranges::any_of(responses, [this](const auto& response) {
    return donor_addresses_.contains(response.first);
  });
  if (MakePolicy().AreIntactLogsSufficient(loss_, responses.size(), has_donor))
    return FinishRequest(/*is_permitted=*/true);
  CallPeers(voter_addresses_, kCompleteLogMethod, &LogDiscardCoordinator::HandleCompleteLogs);
}

void LogDiscardCoordinator::HandleCompleteLogs(const Responses& responses) {
  FinishRequest(MakePolicy().AreCompleteLogsSufficient(responses.size()));
}

void LogDiscardCoordinator::FinishRequest(bool is_permitted) {
  std::exchange(callback_, nullptr)(
      is_permitted ? MakeOkStatus()
                   : MakeError(StatusCode::kObjectInUse, "the other voters cannot repair the log"));
}

LogDiscardPolicy LogDiscardCoordinator::MakePolicy() const {
  return {newest_point_.membership.membership, context_.node_id, voter_addresses_.size()};
}

Result<std::string> LogDiscardCoordinator::AnswerRequest(std::string_view method) const {
  if (method == kGetMembershipMethod) return EncodeOwnMembership();
  if (method == kIntactLogMethod ? HasIntactLog() : HasCompleteLog()) return std::string();
  return MakeError(StatusCode::kObjectInUse, "the log of node {} can lack entries",
                   context_.options.peer_address);
}

Result<std::string> LogDiscardCoordinator::EncodeOwnMembership() const {
  const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
  Membership membership;
  if (!pipeline || !pipeline->GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
        membership = raft.GetMembership();
        // Without a primary, the membership cannot record that a member has moved.
        for (Member& member : membership.members) {
          member.peer_address = member.id == context_.node_id
                                    ? context_.options.peer_address
                                    : std::string(raft.GetPeerAddress(member.id));
        }
      }) ||
      membership.members.empty()) {
    return MakeUnavailableError();
  }
  const LogPosition position = pipeline->GetLog().GetLastPosition();
  return EncodeDurablePoint({position, {position.index, std::move(membership)}});
}

bool LogDiscardCoordinator::HasIntactLog() const {
  const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
  bool is_intact = false;
  return pipeline && pipeline->GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
    is_intact = raft.GetMembership().IsVoter(context_.node_id) && !raft.HasLostEntries();
  }) && is_intact;
}

bool LogDiscardCoordinator::HasCompleteLog() const {
  // Until it has caught up with a primary, the node cannot know whether its disk is an older copy.
  bool has_caught_up = context_.publisher.GetRoleAndEpoch().first != NodeRole::kUnavailable;
  if (const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
      pipeline && context_.options.is_log_only) {
    pipeline->GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
      has_caught_up = raft.IsMember() && raft.GetCommitIndex() >=
                                             raft.GetCatchUpIndex().value_or(LogIndex{UINT64_MAX});
    });
  }
  return has_caught_up && HasIntactLog();
}

}  // namespace tallydb
