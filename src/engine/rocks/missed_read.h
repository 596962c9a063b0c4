#pragma once

#include <boost/align/align_up.hpp>
#include <memory>
#include <string_view>

#include "base/direct_descriptor.h"
#include "base/disk_read_limiter.h"
#include "base/fiber.h"
#include "base/fiber_read.h"
#include "base/hang_detector.h"
#include "base/wait_event.h"

namespace tallydb::rocks {

// A read of a table file that the page cache could not serve. It keeps the file open, although a
// compaction deletes it.
class MissedRead {
 public:
  MissedRead() = default;
  // The read bypasses the page cache if `direct` has a file.
  MissedRead(std::shared_ptr<const UniqueDescriptor> file, DirectDescriptor direct, uint64_t offset,
             size_t size_bytes)
      : file_(std::move(file)),
        direct_(std::move(direct)),
        offset_(offset),
        size_bytes_(size_bytes) {}

  // Performs the read as TryReadInFiber does. Returns false for an empty object.
  bool TryComplete() {
    using boost::alignment::align_up;
    if (!file_ || !IsInFiber()) return false;
    const WaitEventScope wait_event(WaitEvent::kDataFileRead);
    const DiskReadLimiter::Permit permit(GetDiskReadLimiter());
    const size_t alignment_bytes = direct_.file ? direct_.alignment_bytes : 1;
    const size_t prefix_bytes = offset_ % alignment_bytes;
    const size_t aligned_size_bytes = align_up(prefix_bytes + size_bytes_, alignment_bytes);
    buffer_ = std::make_unique_for_overwrite<char[]>(aligned_size_bytes + alignment_bytes);
    auto* const start =
        static_cast<char*>(align_up(static_cast<void*>(buffer_.get()), alignment_bytes));
    bytes_ = {start + prefix_bytes, size_bytes_};
    const HangDetector::OperationScope operation(GetTableReadHangDetector());
    return TryReadInFiber((direct_.file ? direct_.file : file_)->Get(), offset_ - prefix_bytes,
                          {start, aligned_size_bytes});
  }

  bool IsReadOf(const UniqueDescriptor& file, uint64_t offset, size_t size_bytes) const {
    return file_.get() == &file && offset_ == offset && size_bytes_ == size_bytes;
  }
  // Requires that TryComplete has returned true.
  std::string_view GetBytes() const { return bytes_; }

 private:
  std::shared_ptr<const UniqueDescriptor> file_;
  DirectDescriptor direct_;
  uint64_t offset_ = 0;
  size_t size_bytes_ = 0;
  std::unique_ptr<char[]> buffer_;
  std::string_view bytes_;
};

}  // namespace tallydb::rocks
