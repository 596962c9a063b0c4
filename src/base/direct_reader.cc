#include "base/direct_reader.h"

#include <algorithm>
#include <boost/align/align_up.hpp>

namespace tallydb {

Result<std::string_view> DirectReader::ReadRange(File& file, uint64_t offset, size_t size_bytes) {
  using boost::alignment::align_up;
  const size_t prefix_bytes = offset % kDirectBufferAlignment;
  const size_t aligned_size_bytes = align_up(prefix_bytes + size_bytes, kDirectBufferAlignment);
  buffer_.resize(std::max(buffer_.size(), aligned_size_bytes + kDirectBufferAlignment));
  auto* const start =
      static_cast<char*>(align_up(static_cast<void*>(buffer_.data()), kDirectBufferAlignment));
  ASSIGN_OR_RETURN(const size_t read_bytes,
                   file.Read(offset - prefix_bytes, {start, aligned_size_bytes}));
  return std::string_view(start, read_bytes).substr(std::min(prefix_bytes, read_bytes), size_bytes);
}

Status CheckFileIsReadable(FileSystem& file_system, const std::string& path) {
  constexpr size_t kBlockSizeBytes = 1 << 20;
  ASSIGN_OR_RETURN(const auto file, file_system.OpenFile(path, OpenMode::kDirectReadOnly));
  DirectReader reader;
  for (uint64_t offset = 0;; offset += kBlockSizeBytes) {
    ASSIGN_OR_RETURN(const std::string_view block,
                     reader.ReadRange(*file, offset, kBlockSizeBytes));
    if (block.size() < kBlockSizeBytes) return MakeOkStatus();
  }
}

}  // namespace tallydb
