#pragma once

#include <fstream>
#include <mutex>
#include <string>
#include <string_view>

#include "bench/workload.h"

namespace tallydb::bench {

// What the client may conclude from the reply to one attempt.
enum class Outcome {
  kSucceeded,
  kFailed,   // The attempt has no effect.
  kUnknown,  // The request was sent, and no reply states its effect.
};

struct HistoryEvent {
  std::string_view operation;  // commit, prepare, commit_prepared or rollback_prepared.
  const Transfer& transfer;
  int attempt_number;  // From 1. The gid is "transfer-<id>-<attempt_number>".
  WallTime start_time;
  Outcome outcome;
  StatusCode code;
};

// Writes one CSV line for each attempt, for a checker outside this program. Thread-safe.
class HistoryWriter {
 public:
  Status Open(const std::string& path);
  bool IsOpen() const { return !path_.empty(); }
  // The event ends at the time of this call.
  void Record(const HistoryEvent& event);
  // Returns an error if any write has failed.
  Status Flush();

 private:
  std::string path_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace tallydb::bench
