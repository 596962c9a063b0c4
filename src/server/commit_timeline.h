#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "base/executor.h"
#include "commit/commit_node.h"

namespace tallydb {

// Samples the node's applied index four times a second, so that a primary can express the position
// of a replica as a time. Thread-safe.
class CommitTimeline {
 public:
  // `node` must outlive the timeline.
  explicit CommitTimeline(const CommitNode& node);

  // Returns for how long this node has had an entry after `index`. The samples cover an hour.
  Duration GetLag(LogIndex index) const;

 private:
  struct Sample {
    LogIndex index{};
    MonotonicTime time;
  };

  void TakeSample();

  const CommitNode& node_;
  mutable std::mutex mutex_;
  std::deque<Sample> samples_;  // With ascending indexes.
  const std::unique_ptr<Executor> executor_;
};

}  // namespace tallydb
