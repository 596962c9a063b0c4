#pragma once

// The running commands of the pg_stat_progress views.

#include <atomic>
#include <string_view>
#include <vector>

#include "sql/catalog/schema_objects.h"

namespace tallydb::sql {

class SessionServices;

// Lists a command for the lifetime of this object. Only the command's fiber can change it.
class CommandProgress {
 public:
  // The strings must be literals.
  struct State {
    std::string_view command;  // As in the views, such as "COPY FROM".
    ObjectId table_id = kNoObjectId;
    ObjectId index_id = kNoObjectId;  // Set for an index build.
    std::string_view phase;
    int32_t process_id = 0;
    ObjectId role_id = kNoObjectId;
    uint64_t row_count = 0;
    uint64_t estimated_row_count = 0;
    uint64_t byte_count = 0;
  };

  CommandProgress(SessionServices& session, State state);
  CommandProgress(const CommandProgress&) = delete;
  CommandProgress& operator=(const CommandProgress&) = delete;
  ~CommandProgress();

  // Also resets the row count.
  void BeginPhase(std::string_view phase, uint64_t estimated_row_count = 0);
  void AddRow() { Increase(row_count_, 1); }
  void AddBytes(size_t count) { Increase(byte_count_, count); }

  // Returns the commands of this process. Thread-safe.
  static std::vector<State> ListCommands();

 private:
  static void Increase(std::atomic<uint64_t>& counter, uint64_t count) {
    counter.store(counter.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
  }

  State state_;  // Guarded by the mutex of the list. Its counts are those below.
  std::atomic<uint64_t> row_count_ = 0;
  std::atomic<uint64_t> byte_count_ = 0;
};

}  // namespace tallydb::sql
