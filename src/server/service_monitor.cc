#include "server/service_monitor.h"

#include <spdlog/spdlog.h>

#include "base/hang_detector.h"
#include "pgwire/wire_options.h"

namespace tallydb {

void ServiceMonitor::UpdateHealth(bool has_blocked_loop) {
  const auto has_timed_out = [this](HangDetector& detector) {
    return detector.CountHungPolls() * pgwire::kBlockedLoopPollInterval >= disk_timeout_;
  };
  const bool is_read_hung = has_timed_out(GetTableReadHangDetector());
  const bool is_write_hung = has_timed_out(GetEngineWriteHangDetector());
  const bool is_staging_delayed = has_timed_out(GetStagingStepHangDetector());
  std::string_view reason;
  if (has_blocked_loop) reason = "an SQL thread does not respond";
  // Without a large write, a slow flush or compaction delays nothing until the engine is
  // overloaded.
  if (is_write_hung && is_staging_delayed)
    reason = "a write of an engine file exceeds disk_timeout_ms during a large transaction";
  if (is_read_hung) reason = "a read of a table file exceeds disk_timeout_ms";
  if (std::exchange(failure_reason_, reason) == reason) return;
  if (reason.empty()) {
    spdlog::info("the node can serve statements again");
  } else {
    spdlog::warn("the node cannot serve statements: {}", reason);
  }
  node_.SetServiceBlocked(!reason.empty());
}

}  // namespace tallydb
