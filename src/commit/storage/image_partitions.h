#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/spill_file.h"
#include "base/status.h"

namespace tallydb {

// The checksum of a value, or nullopt for an absent key.
using RowImage = std::optional<uint64_t>;

struct KeyImage {
  std::string_view key;
  RowImage image;
  LogIndex index{};  // The entry that wrote the image, or zero for a row of the engine.
};

// Distributes images by the hash of their key. Those that exceed its buffers go to a spill file in
// the system's temporary directory, because the verified volume can be full or read-only.
class ImagePartitions {
 public:
  explicit ImagePartitions(size_t partition_count);

  Status AddImage(const KeyImage& image);
  // Visits the images in the order of their addition.
  Status VisitPartition(size_t partition_index,
                        absl::FunctionRef<Status(const KeyImage&)> visitor) const;

 private:
  struct Partition {
    std::vector<SpillFile::BlockHandle> blocks;
    std::string buffer;  // Follows the blocks.
  };

  Status SpillBuffer(Partition& partition);

  const size_t block_size_bytes_;
  std::vector<Partition> partitions_;
  std::unique_ptr<SpillFile> file_;
};

}  // namespace tallydb
