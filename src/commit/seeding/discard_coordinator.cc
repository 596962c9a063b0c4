#include "commit/seeding/discard_coordinator.h"

namespace tallydb {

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

void DiscardCoordinator::RequestPermission(std::vector<std::string> voter_addresses,
                                           size_t tolerated_refusal_count,
                                           StatusCallback callback) {
  if (callback_) return;
  callback_ = std::move(callback);
  remaining_addresses_ = std::move(voter_addresses);
  tolerated_refusal_count_ = tolerated_refusal_count;
  AskNextVoter(MakeOkStatus());
}

void DiscardCoordinator::AskNextVoter(const Status& previous_answer) {
  if (!previous_answer.IsOk()) {
    if (tolerated_refusal_count_ == 0) return std::exchange(callback_, nullptr)(previous_answer);
    --tolerated_refusal_count_;
  }
  if (remaining_addresses_.size() <= tolerated_refusal_count_) {
    return std::exchange(callback_, nullptr)(MakeOkStatus());
  }
  // The transport can call back after this object is destroyed.
  context_.environment.transport.Call(
      remaining_addresses_.back(), method_, "", context_.options.election_timeout,
      [this, executor = executor_](const Result<std::string>& response) {
        executor->Post([this, answer = response.GetStatus()] { AskNextVoter(answer); });
      });
  remaining_addresses_.pop_back();
}

Result<std::string> DiscardCoordinator::AnswerRequest() const {
  ASSIGN_OR_RETURN(const bool has_own_copy, has_own_copy_());
  if (has_own_copy && !callback_) return std::string();
  return MakeError(StatusCode::kObjectInUse, "node {} replaces its own copy first",
                   context_.options.peer_address);
}

}  // namespace tallydb
