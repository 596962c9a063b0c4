#pragma once

#include <spdlog/spdlog.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "coverage.h"
#include "history.h"
#include "protocol_monitor.h"
#include "replication/testing/memory_network.h"
#include "replication/testing/simulated_scheduler.h"

namespace tallydb {

class Client;

// What the machines of one run share.
struct SimulationContext {
  explicit SimulationContext(uint64_t seed) : scheduler(seed) {
    network.SetObserver([this](const OutgoingMessage& message) { monitor.CheckMessage(message); });
  }

  // Printed with --verbose.
  template <typename... Arguments>
  void TraceEvent(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!spdlog::should_log(spdlog::level::info)) return;
    spdlog::info("{:10.3f} ms {}", static_cast<double>(scheduler.GetElapsedTime().count()) / 1e6,
                 fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  SimulatedScheduler scheduler;
  SeededRandom& random = scheduler.GetRandom();
  MemoryNetwork network{scheduler};
  History history;
  Coverage coverage;
  ProtocolMonitor monitor{coverage};
  std::vector<const Client*> clients;  // Of the running processes.
  // The mean time between two bursts of a client.
  Duration client_interval{};
  bool uses_read_lease = false;
  uint64_t disk_full_error_count = 0;  // Of all clients.
  // While false, clients only decide their open prepares.
  bool accepts_new_work = true;
};

}  // namespace tallydb
