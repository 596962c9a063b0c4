#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/serial_commit_polling.h"
#include "base/tls_context.h"
#include "pgwire/access_rules.h"

namespace tallydb::pgwire {

inline constexpr std::chrono::seconds kBlockedLoopPollInterval{1};

enum class TlsRequirement : uint8_t { kNever, kOffLoopback, kAlways };

struct WireOptions {
  size_t GetMaximumEventLoopCount() const { return event_loop_count + remote_event_loop_count; }

  // Decides for a new connection, if the least loaded of `loop_count` loops has `connection_count`.
  // Local clients need the other cores themselves, and few connections are faster on few loops
  // (journal/decisions/threads-and-cores.md).
  bool ShouldStartEventLoop(size_t loop_count, size_t connection_count, bool is_loopback) const {
    constexpr size_t kMinimumConnectionCount = 64;
    if (loop_count < event_loop_count) return connection_count > 0;
    return loop_count < GetMaximumEventLoopCount() && !is_loopback &&
           connection_count >= kMinimumConnectionCount;
  }

  // Loops start on demand. The remote ones are additional; see ShouldStartEventLoop.
  size_t event_loop_count = 1;
  size_t remote_event_loop_count = 0;
  // See EventLoop's constructor and EventLoop::BeginPriority.
  Duration busy_poll_duration{};
  const SerialCommitPolling* serial_polling = nullptr;
  Duration lock_holder_priority_duration{};
  size_t maximum_session_count = 100;
  size_t maximum_pending_login_count = 100;
  // Sessions plus pending logins; keeps file descriptors free for the log and the engine.
  size_t maximum_socket_count = 200;
  size_t maximum_message_size_bytes = 128 << 20;
  // The sum of the input buffers that exceed 64 KiB.
  size_t input_memory_limit_bytes = 256 << 20;
  Duration authentication_timeout = std::chrono::seconds(30);
  // Closes the connection of a remote client that acknowledges or accepts no bytes for this long.
  std::chrono::seconds client_timeout{60};
  // Determines the SCRAM salt of unknown users; equal on all nodes, as real salts are.
  std::string mock_salt_secret;
  std::shared_ptr<TlsContext> tls_context;  // nullptr declines every SSLRequest.
  TlsRequirement tls_requirement = TlsRequirement::kOffLoopback;
  std::vector<AccessRule> access_rules;  // If empty, every role can log in with its password.
  // An event loop that uses this much CPU time without running a posted task counts as blocked.
  Duration maximum_spin_duration = std::chrono::seconds(10);
  // A terminated connection whose statement has not ended by then is closed without a reply.
  Duration termination_timeout = std::chrono::seconds(3);
  // An earlier process of this node was the primary, so a load balancer can still route to it.
  bool is_former_primary = false;
  // Called each second, with true while an event loop has been blocked for several. Can be empty.
  std::function<void(bool)> report_blocked_loop;
};

}  // namespace tallydb::pgwire
