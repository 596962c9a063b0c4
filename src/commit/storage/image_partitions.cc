#include "commit/storage/image_partitions.h"

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"
#include "base/coding.h"

namespace tallydb {
namespace {

constexpr size_t kImageBufferBytes = size_t{16} << 20;  // Of all partitions together.
constexpr size_t kMinimumImageBlockBytes = size_t{8} << 10;

Status VisitEncodedImages(std::string_view block,
                          absl::FunctionRef<Status(const KeyImage&)> visitor) {
  for (ByteReader reader(block); !reader.IsAtEnd();) {
    KeyImage image{.key = reader.ReadLengthPrefixed()};
    if (reader.ReadVarint() != 0) image.image = reader.ReadBigEndian<uint64_t>();
    image.index = LogIndex{reader.ReadVarint()};
    RETURN_IF_ERROR(visitor(image));
  }
  return MakeOkStatus();
}

}  // namespace

ImagePartitions::ImagePartitions(size_t partition_count)
    : block_size_bytes_(std::max(kImageBufferBytes / partition_count, kMinimumImageBlockBytes)),
      partitions_(partition_count) {}

Status ImagePartitions::AddImage(const KeyImage& image) {
  Partition& partition = partitions_[ComputeChecksum(image.key) % partitions_.size()];
  AppendLengthPrefixed(partition.buffer, image.key);
  AppendVarint(partition.buffer, image.image ? 1 : 0);
  if (image.image) AppendBigEndian(partition.buffer, *image.image);
  AppendVarint(partition.buffer, static_cast<uint64_t>(image.index));
  if (partition.buffer.size() < block_size_bytes_) return MakeOkStatus();
  Status status = SpillBuffer(partition);
  if (status.IsOk()) return status;
  return std::move(status).WithHint("Set TMPDIR to a writable directory with free space.");
}

Status ImagePartitions::SpillBuffer(Partition& partition) {
  if (!file_) {
    std::error_code error;
    const std::string directory = std::filesystem::temp_directory_path(error);
    if (error) return MakeSystemError(error.value(), "opening the temporary directory", "TMPDIR");
    ASSIGN_OR_RETURN(file_, SpillFile::Create(directory));
  }
  ASSIGN_OR_RETURN(const SpillFile::BlockHandle block, file_->AppendBlock(partition.buffer));
  partition.blocks.push_back(block);
  partition.buffer.clear();
  return MakeOkStatus();
}

Status ImagePartitions::VisitPartition(size_t partition_index,
                                       absl::FunctionRef<Status(const KeyImage&)> visitor) const {
  const Partition& partition = partitions_[partition_index];
  std::string bytes;
  for (const SpillFile::BlockHandle& block : partition.blocks) {
    RETURN_IF_ERROR(file_->ReadBlock(block, bytes));
    RETURN_IF_ERROR(VisitEncodedImages(bytes, visitor));
  }
  return VisitEncodedImages(partition.buffer, visitor);
}

}  // namespace tallydb
