#include "server/server_log.h"

#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include "base/audit_log.h"
#include "base/fiber.h"

namespace tallydb {
namespace {

constexpr size_t kLogQueueLineCount = 1024;
constexpr auto kLogFlushTimeout = std::chrono::milliseconds(500);

}  // namespace

void StartServerLog() {
  spdlog::init_thread_pool(kLogQueueLineCount, /*thread_count=*/1);
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      logger->name(), logger->sinks().front(), spdlog::thread_pool(),
      spdlog::async_overflow_policy::overrun_oldest));
}

uint64_t GetDroppedLogLineCount() {
  const auto pool = spdlog::thread_pool();
  return pool ? pool->overrun_counter() : 0;
}

bool FlushServerLog() {
  // The thread takes this request from the queue after it has written every earlier line.
  spdlog::default_logger()->flush();
  const MonotonicTime deadline = GetSystemMonotonicTime() + kLogFlushTimeout;
  while (spdlog::thread_pool()->queue_size() > 0 || HasQueuedAuditRecords()) {
    if (GetSystemMonotonicTime() >= deadline) return false;
    SleepFor(std::chrono::milliseconds(1));
  }
  return true;
}

}  // namespace tallydb
