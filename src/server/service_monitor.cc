#include "server/service_monitor.h"

#include <spdlog/spdlog.h>

#include "base/hang_detector.h"
#include "pgwire/wire_options.h"

namespace tallydb {

void ServiceMonitor::UpdateHealth(bool has_blocked_loop) {
  const Duration read_duration =
      GetTableReadHangDetector().CountHungPolls() * pgwire::kBlockedLoopPollInterval;
  std::string_view reason;
  if (has_blocked_loop) reason = "an SQL thread does not respond";
  if (read_duration >= disk_timeout_) reason = "a read of a table file exceeds disk_timeout_ms";
  if (std::exchange(failure_reason_, reason) == reason) return;
  if (reason.empty()) {
    spdlog::info("the node can serve statements again");
  } else {
    spdlog::warn("the node cannot serve statements: {}", reason);
  }
  node_.SetServiceBlocked(!reason.empty());
}

}  // namespace tallydb
