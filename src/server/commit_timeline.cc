#include "server/commit_timeline.h"

#include <algorithm>

namespace tallydb {
namespace {

constexpr Duration kTimelineSampleInterval = std::chrono::milliseconds(250);
constexpr size_t kMaximumTimelineSampleCount = std::chrono::hours(1) / kTimelineSampleInterval;

}  // namespace

CommitTimeline::CommitTimeline(const CommitNode& node)
    : node_(node), executor_(GetThreadExecutorFactory().CreateExecutor("commit-timeline")) {
  executor_->Post([this] { TakeSample(); });
}

void CommitTimeline::TakeSample() {
  executor_->PostAfter(kTimelineSampleInterval, [this] { TakeSample(); });
  const std::shared_ptr<const ReadView> view = node_.GetReadView();
  const std::lock_guard lock(mutex_);
  if (!view || (!samples_.empty() && samples_.back().index >= view->applied_index)) return;
  if (samples_.size() == kMaximumTimelineSampleCount) samples_.pop_front();
  samples_.push_back({view->applied_index, GetSystemMonotonicTime()});
}

Duration CommitTimeline::GetLag(LogIndex index) const {
  const std::lock_guard lock(mutex_);
  const auto sample =
      std::upper_bound(samples_.begin(), samples_.end(), index,
                       [](LogIndex value, const Sample& other) { return value < other.index; });
  return sample == samples_.end() ? Duration() : GetSystemMonotonicTime() - sample->time;
}

}  // namespace tallydb
