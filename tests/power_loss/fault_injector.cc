#include "power_loss/fault_injector.h"

#include <fnmatch.h>

#include <utility>

namespace tallydb::power_loss {
namespace {

void CompleteRequest(Request& request) {
  request.perform();
  request.reply();
}

}  // namespace

void FaultInjector::ClearRules(bool fails_held_requests) {
  rules_.clear();
  injected_fault_count_ = 0;
  for (auto& [time, request] : std::exchange(held_requests_, {})) {
    fails_held_requests ? request.fail(EIO) : CompleteRequest(request);
  }
}

void FaultInjector::Submit(std::string_view operation, const std::string& path, Request request) {
  const FaultRule* rule = MatchRule(operation, path);
  if (rule == nullptr) return CompleteRequest(request);
  MonotonicTime completion_time = kNoDeadline;
  injected_fault_count_ += rule->action != FaultAction::kDelay;
  switch (rule->action) {
    case FaultAction::kFail:
      return request.fail(rule->error_number);
    case FaultAction::kIgnore:
      return request.reply();
    case FaultAction::kHangAfter:
      std::exchange(request.perform, [] {})();
      break;
    case FaultAction::kDelay:
      completion_time = GetSystemMonotonicTime() + std::chrono::milliseconds(rule->delay_ms);
      break;
    case FaultAction::kHang:
      break;
  }
  held_requests_.emplace(completion_time, std::move(request));
}

MonotonicTime FaultInjector::CompleteDueRequests() {
  while (!held_requests_.empty()) {
    const auto first = held_requests_.begin();
    if (first->first > GetSystemMonotonicTime()) return first->first;
    CompleteRequest(held_requests_.extract(first).mapped());
  }
  return kNoDeadline;
}

const FaultRule* FaultInjector::MatchRule(std::string_view operation, const std::string& path) {
  for (FaultRule& rule : rules_) {
    if (rule.operations.contains(operation) &&
        fnmatch(rule.pattern.c_str(), path.c_str(), 0) == 0 && rule.skip_count-- <= 0 &&
        rule.fault_count-- > 0) {
      return &rule;
    }
  }
  return nullptr;
}

}  // namespace tallydb::power_loss
