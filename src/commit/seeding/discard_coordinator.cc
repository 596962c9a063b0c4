#include "commit/seeding/discard_coordinator.h"

namespace tallydb {
namespace {

// The request and the response are empty.
constexpr std::string_view kPermitDiscardMethod = "permit_engine_discard";

}  // namespace

DiscardCoordinator::DiscardCoordinator(NodeContext& context,
                                       std::shared_ptr<StoppableExecutor> executor)
    : context_(context), executor_(std::move(executor)) {
  context_.environment.transport.SetRpcHandler(kPermitDiscardMethod, [this](const std::string&,
                                                                            RpcCallback respond) {
    executor_->Post([this, respond = std::move(respond)]() mutable { respond(AnswerRequest()); });
  });
}

DiscardCoordinator::~DiscardCoordinator() {
  context_.environment.transport.SetRpcHandler(kPermitDiscardMethod, nullptr);
}

void DiscardCoordinator::RequestPermission(std::vector<std::string> voter_addresses,
                                           StatusCallback callback) {
  if (callback_) return;
  callback_ = std::move(callback);
  remaining_addresses_ = std::move(voter_addresses);
  AskNextVoter(MakeOkStatus());
}

void DiscardCoordinator::AskNextVoter(const Status& previous_answer) {
  if (!previous_answer.IsOk() || remaining_addresses_.empty()) {
    return std::exchange(callback_, nullptr)(previous_answer);
  }
  // The transport can call back after this object is destroyed.
  context_.environment.transport.Call(
      remaining_addresses_.back(), kPermitDiscardMethod, "", context_.options.election_timeout,
      [this, executor = executor_](const Result<std::string>& response) {
        executor->Post([this, answer = response.GetStatus()] { AskNextVoter(answer); });
      });
  remaining_addresses_.pop_back();
}

Result<std::string> DiscardCoordinator::AnswerRequest() const {
  ASSIGN_OR_RETURN(const bool is_discarded, context_.directory.IsWaitingForSeed());
  if (!is_discarded && !callback_) return std::string();
  return MakeError(StatusCode::kObjectInUse, "node {} replaces its engine first",
                   context_.options.peer_address);
}

}  // namespace tallydb
