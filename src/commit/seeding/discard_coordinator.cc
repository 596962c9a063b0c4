#include "commit/seeding/discard_coordinator.h"

namespace tallydb {
namespace {

// Any other voter with an engine permits with an empty response.
constexpr std::string_view kIntactEngineResponse = "\x01";
constexpr size_t kRequiredIntactEngineCount = 2;

}  // namespace

DiscardCoordinator::DiscardCoordinator(NodeContext& context,
                                       std::shared_ptr<StoppableExecutor> executor,
                                       std::string_view method,
                                       std::function<Result<bool>()> has_own_copy)
    : context_(context),
      executor_(std::move(executor)),
      method_(method),
      has_own_copy_(std::move(has_own_copy)) {
  context_.environment.transport.SetRpcHandler(method_, [this](const std::string&,
                                                               RpcCallback respond) {
    executor_->Post([this, respond = std::move(respond)]() mutable { respond(AnswerRequest()); });
  });
}

DiscardCoordinator::~DiscardCoordinator() {
  context_.environment.transport.SetRpcHandler(method_, nullptr);
}

void DiscardCoordinator::RequestPermission(const std::vector<std::string>& voter_addresses,
                                           StatusCallback callback) {
  if (callback_) return;
  callback_ = std::move(callback);
  // Two members can have one address while one of them moves. That process must count once.
  remaining_addresses_ = {voter_addresses.begin(), voter_addresses.end()};
  intact_engine_count_ = 0;
  call_error_ = MakeOkStatus();
  AskNextVoter();
}

void DiscardCoordinator::AskNextVoter() {
  if (remaining_addresses_.empty()) {
    return std::exchange(callback_, nullptr)(
        intact_engine_count_ >= kRequiredIntactEngineCount ? MakeOkStatus() : call_error_);
  }
  // The transport can call back after this object is destroyed.
  context_.environment.transport.Call(
      *remaining_addresses_.begin(), method_, "", context_.options.election_timeout,
      [this, executor = executor_](const Result<std::string>& response) {
        executor->Post([this, response] { HandleResponse(response); });
      });
  remaining_addresses_.erase(remaining_addresses_.begin());
}

void DiscardCoordinator::HandleResponse(const Result<std::string>& response) {
  if (response.GetStatus().GetCode() == StatusCode::kObjectInUse)
    return std::exchange(callback_, nullptr)(response.GetStatus());
  if (!response.IsOk()) {
    call_error_ = response.GetStatus();
  } else if (*response == kIntactEngineResponse) {
    ++intact_engine_count_;
  }
  AskNextVoter();
}

Result<std::string> DiscardCoordinator::AnswerRequest() const {
  ASSIGN_OR_RETURN(const bool has_own_copy, has_own_copy_());
  // A node that has not caught up can have an empty or old disk.
  const bool is_intact = !context_.damage.HasEngineDamage() &&
                         context_.publisher.GetRoleAndEpoch().first != NodeRole::kUnavailable;
  if (has_own_copy && !callback_) return std::string(is_intact ? kIntactEngineResponse : "");
  return MakeError(StatusCode::kObjectInUse, "node {} replaces its own copy first",
                   context_.options.peer_address);
}

}  // namespace tallydb
