#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "base/ids.h"

namespace tallydb {

// Estimates the byte offset at which each log entry ends, by interpolation between samples.
class LogOffsetIndex {
 public:
  explicit LogOffsetIndex(LogIndex base_index) : samples_{{base_index, 0}} {}

  // The entries after the previous call, up to `last_index`, have `size_bytes`.
  void AppendEntries(LogIndex last_index, uint64_t size_bytes) {
    if (last_index <= samples_.back().index) return;
    const Sample sample{last_index, samples_.back().offset + size_bytes};
    if (samples_.size() > 1 && sample.offset - samples_.end()[-2].offset <= kSampleSizeBytes)
      samples_.pop_back();
    samples_.push_back(sample);
  }

  void TruncateAfter(LogIndex index) {
    const uint64_t offset = GetOffset(index);
    while (!samples_.empty() && samples_.back().index >= index) samples_.pop_back();
    samples_.push_back({index, offset});
  }

  void PurgeThrough(LogIndex index) {
    while (samples_.size() > 1 && samples_[1].index <= index) samples_.pop_front();
  }

  // These two clamp an argument outside the log.
  uint64_t GetOffset(LogIndex index) const {
    return Interpolate(index, &Sample::index, &Sample::offset);
  }
  LogIndex FindIndex(uint64_t offset) const {
    return Interpolate(offset, &Sample::offset, &Sample::index);
  }

 private:
  static constexpr uint64_t kSampleSizeBytes = 256 << 10;

  struct Sample {
    LogIndex index;
    uint64_t offset;
  };

  template <typename Key, typename Value>
  Value Interpolate(Key key, Key Sample::*key_field, Value Sample::*value_field) const {
    const auto next = std::ranges::upper_bound(samples_, key, {}, key_field);
    if (next == samples_.begin()) return samples_.front().*value_field;
    const Sample& previous = next[-1];
    if (next == samples_.end()) return previous.*value_field;
    const auto distance = static_cast<__uint128_t>(key - previous.*key_field) *
                          ((*next).*value_field - previous.*value_field) /
                          ((*next).*key_field - previous.*key_field);
    return previous.*value_field + static_cast<uint64_t>(distance);
  }

  std::deque<Sample> samples_;
};

}  // namespace tallydb
