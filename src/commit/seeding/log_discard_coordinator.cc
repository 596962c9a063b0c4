#include "commit/seeding/log_discard_coordinator.h"

namespace tallydb {
namespace {

constexpr char kGetMembershipMethod[] = "get_membership";

}  // namespace

LogDiscardCoordinator::LogDiscardCoordinator(
    NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
    std::function<std::shared_ptr<Pipeline>()> get_pipeline)
    : context_(context), executor_(std::move(executor)), get_pipeline_(std::move(get_pipeline)) {
  context_.environment.transport.SetRpcHandler(
      kGetMembershipMethod, [this](const std::string&, RpcCallback respond) {
        executor_->Post(
            [this, respond = std::move(respond)]() mutable { respond(EncodeOwnMembership()); });
      });
}

LogDiscardCoordinator::~LogDiscardCoordinator() {
  context_.environment.transport.SetRpcHandler(kGetMembershipMethod, nullptr);
}

void LogDiscardCoordinator::RequestPermission(LogFault fault, const DurablePoint& durable_point,
                                              StatusCallback callback) {
  if (durable_point.position >= newest_point_.position) newest_point_ = durable_point;
  FetchMemberships();
  const Membership& membership = newest_point_.membership.membership;
  const std::vector<std::string> addresses = ListOtherVoterAddresses(context_, membership);
  const bool is_corrupted = fault == LogFault::kCorrupted;
  DiscardCoordinator& coordinator =
      is_corrupted ? corrupted_log_coordinator_ : unreadable_log_coordinator_;
  coordinator.RequestPermission(
      addresses, (addresses.size() - 1) / 2, std::move(callback),
      /*accepts_old_release=*/is_corrupted && membership.group_format < GroupFormat::kVersion2);
}

void LogDiscardCoordinator::FetchMemberships() {
  for (const std::string& address :
       ListPeerAddresses(context_, newest_point_.membership.membership)) {
    // The transport can call back after this object is destroyed.
    context_.environment.transport.Call(
        address, kGetMembershipMethod, "", context_.options.election_timeout,
        [this, executor = executor_](const Result<std::string>& response) {
          if (!response.IsOk()) return;
          executor->Post([this, point = DecodeDurablePoint(*response)] {
            if (point.IsOk() && point->position >= newest_point_.position &&
                !ListOtherVoterAddresses(context_, point->membership.membership).empty()) {
              newest_point_ = *point;
            }
          });
        });
  }
}

Result<std::string> LogDiscardCoordinator::EncodeOwnMembership() const {
  const std::shared_ptr<Pipeline> pipeline = get_pipeline_();
  Membership membership;
  if (!pipeline || !pipeline->GetDriver().HandleInput([&](Raft& raft, MonotonicTime) {
        membership = raft.GetMembership();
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
  return context_.publisher.GetRoleAndEpoch().first != NodeRole::kUnavailable && HasIntactLog();
}

}  // namespace tallydb
