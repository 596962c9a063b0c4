#pragma once

#include <array>
#include <atomic>
#include <cstddef>

namespace tallydb {

// Detects an operation that does not end, among many concurrent ones. It counts polls instead of
// time, so a pause of the whole process is one poll. Thread-safe, but only one thread may poll.
class HangDetector {
 public:
  // Covers one operation.
  class OperationScope {
   public:
    explicit OperationScope(HangDetector& detector)
        : operation_count_(detector.operation_counts_[detector.generation_index_]) {
      ++operation_count_;
    }
    OperationScope(const OperationScope&) = delete;
    ~OperationScope() { --operation_count_; }

   private:
    std::atomic<int>& operation_count_;
  };

  // Returns a lower bound of the number of whole poll intervals that the oldest running operation
  // has lasted. The result grows by one with each call while an operation hangs.
  int CountHungPolls() {
    const size_t previous_index = 1 - generation_index_;
    if (operation_counts_[previous_index] > 0) return ++hung_poll_count_;
    generation_index_ = previous_index;
    return hung_poll_count_ = 0;
  }

 private:
  // New operations join the current generation, which ends once the previous one is empty.
  std::array<std::atomic<int>, 2> operation_counts_{};
  std::atomic<size_t> generation_index_ = 0;
  int hung_poll_count_ = 0;
};

// Covers every read of a table file in this process that can wait for the disk.
inline HangDetector& GetTableReadHangDetector() {
  static HangDetector detector;
  return detector;
}

// Covers each single write or sync of a storage engine file in this process.
inline HangDetector& GetEngineWriteHangDetector() {
  static HangDetector detector;
  return detector;
}

// Covers each step that builds the files of large writes. A step can be long on a healthy disk.
inline HangDetector& GetStagingStepHangDetector() {
  static HangDetector detector;
  return detector;
}

// Returns the result of `function`, which runs as one operation of `detector`.
auto RunWithHangDetector(HangDetector& detector, auto&& function) {
  const HangDetector::OperationScope operation(detector);
  return function();
}

}  // namespace tallydb
