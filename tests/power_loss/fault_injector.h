#pragma once

#include <absl/functional/any_invocable.h>

#include <cerrno>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace tallydb::power_loss {

enum class FaultAction {
  kFail,       // Returns error_number.
  kIgnore,     // Reports success without any effect.
  kHang,       // Neither takes effect nor returns until the rules are cleared.
  kHangAfter,  // Takes effect, but does not return until the rules are cleared.
  kDelay,      // Takes effect and returns after delay_ms.
};

struct FaultRule {
  std::string pattern = "*";  // For fnmatch, on the path from the root; '*' also matches '/'.
  // Any of: read, write, allocate, sync, create, rename, remove, sync_directory.
  std::set<std::string, std::less<>> operations;
  FaultAction action = FaultAction::kFail;
  int error_number = EIO;
  int delay_ms = 0;
  int64_t skip_count = 0;           // Matching requests that pass before the first fault.
  int64_t fault_count = INT64_MAX;  // Later requests pass.
};

// A file system request, split so that a fault can separate its effect from its reply.
struct Request {
  absl::AnyInvocable<void()> perform = [] {};
  absl::AnyInvocable<void()> reply;
  absl::AnyInvocable<void(int error_number)> fail;
};

// Runs, fails or holds each request according to the first rule that matches it.
class FaultInjector {
 public:
  void AddRule(FaultRule rule) { rules_.push_back(std::move(rule)); }
  // Removes the rules. The held requests continue or, with `fails_held_requests`, return EIO.
  void ClearRules(bool fails_held_requests);
  void DisableRules() { rules_.clear(); }

  void Submit(std::string_view operation, const std::string& path, Request request);
  // Completes the delayed requests that are due, and returns when the next one is.
  MonotonicTime CompleteDueRequests();

  // Counts the requests that a rule has failed, ignored or hung since the last ClearRules.
  int64_t GetInjectedFaultCount() const { return injected_fault_count_; }

 private:
  const FaultRule* MatchRule(std::string_view operation, const std::string& path);

  std::vector<FaultRule> rules_;
  std::multimap<MonotonicTime, Request> held_requests_;  // By completion time.
  int64_t injected_fault_count_ = 0;
};

}  // namespace tallydb::power_loss
