#include "transaction/writes/write_merger.h"

#include <algorithm>
#include <utility>

namespace tallydb {

Result<const Write*> WriteMerger::ReadWrite() {
  RETURN_IF_ERROR(std::exchange(has_started_, true) ? AdvanceFirstSource() : StartSources());
  return heap_.empty() ? nullptr : heap_.front().write;
}

Status WriteMerger::StartSources() {
  for (const auto& iterator : iterators_) {
    ASSIGN_OR_RETURN(const Write* write, iterator->ReadWrite());
    if (write) heap_.push_back({write, iterator.get()});
  }
  std::ranges::make_heap(
      heap_, [this](const Source& left, const Source& right) { return IsLater(left, right); });
  return {};
}

// A source that stays first costs two comparisons, where pop_heap and push_heap need 2 log n.
Status WriteMerger::AdvanceFirstSource() {
  if (heap_.empty()) return {};
  ASSIGN_OR_RETURN(heap_.front().write, heap_.front().iterator->ReadWrite());
  if (!heap_.front().write) {
    heap_.front() = heap_.back();
    heap_.pop_back();
  }
  for (size_t parent = 0, child = 1; child < heap_.size(); parent = child, child = 2 * child + 1) {
    if (child + 1 < heap_.size() && IsLater(heap_[child], heap_[child + 1])) ++child;
    if (!IsLater(heap_[parent], heap_[child])) break;
    std::swap(heap_[parent], heap_[child]);
  }
  return {};
}

}  // namespace tallydb
