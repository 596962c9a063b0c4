#include "cli/snapshot_keepalive.h"

#include <condition_variable>
#include <mutex>

#include "engine/keyspace.h"

namespace tallydb::cli {

std::jthread StartSnapshotKeepalive(std::shared_ptr<const EngineSnapshot> snapshot,
                                    Duration interval) {
  return std::jthread([snapshot = std::move(snapshot), interval](const std::stop_token& token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    std::string value;
    while (!condition.wait_for(lock, token, interval, [&] { return token.stop_requested(); })) {
      // The owner's next read reports a lasting error.
      std::ignore = snapshot->Get(MakeKey(kOutcomeKeyspace), ReadTier::kAllowDisk, value);
    }
  });
}

}  // namespace tallydb::cli
