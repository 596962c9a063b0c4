#pragma once

#include <memory>
#include <vector>

#include "transaction/writes/spill_run.h"

namespace tallydb {

// Returns the writes of several iterators with the same direction in one order.
class WriteMerger final : public WriteIterator {
 public:
  explicit WriteMerger(ScanDirection direction)
      : is_forward_(direction == ScanDirection::kForward) {}

  // Call before the first ReadWrite.
  void AddSource(std::unique_ptr<WriteIterator> iterator) {
    iterators_.push_back(std::move(iterator));
  }
  Result<const Write*> ReadWrite() override;

 private:
  struct Source {
    const Write* write;
    WriteIterator* iterator;
  };

  bool IsLater(const Source& left, const Source& right) const {
    return is_forward_ ? *right.write < *left.write : *left.write < *right.write;
  }
  Status StartSources();
  Status AdvanceFirstSource();

  const bool is_forward_;
  bool has_started_ = false;
  std::vector<std::unique_ptr<WriteIterator>> iterators_;
  std::vector<Source> heap_;
};

}  // namespace tallydb
