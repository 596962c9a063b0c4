#include "commit/large_write/chunk_codec.h"

#include <lz4.h>

#include "base/coding.h"
#include "log/log_entry.h"

namespace tallydb {
namespace {

constexpr char kCompressedChunkTag = 0;

}  // namespace

bool TryCompressChunk(std::string& mutation_list) {
  if (mutation_list.size() > LogEntry::kMaximumPayloadSizeBytes) return false;
  const auto size_bytes = static_cast<int>(mutation_list.size());
  const int capacity_bytes = size_bytes / 4 * 3;
  std::string chunk(1, kCompressedChunkTag);
  AppendVarint(chunk, size_bytes);
  const size_t header_size_bytes = chunk.size();
  chunk.resize(header_size_bytes + capacity_bytes);
  const int block_size_bytes = LZ4_compress_default(
      mutation_list.data(), chunk.data() + header_size_bytes, size_bytes, capacity_bytes);
  if (block_size_bytes == 0) return false;
  chunk.resize(header_size_bytes + block_size_bytes);
  mutation_list = std::move(chunk);
  return true;
}

Result<std::string_view> DecodeChunk(std::string_view chunk, std::string& buffer) {
  if (!chunk.starts_with(kCompressedChunkTag)) return chunk;
  ByteReader reader(chunk.substr(1));
  const uint64_t size_bytes = reader.ReadVarint();
  if (const std::string_view block = reader.GetRemaining();
      !block.empty() && size_bytes <= LogEntry::kMaximumPayloadSizeBytes) {
    buffer.resize(size_bytes);
    if (LZ4_decompress_safe(block.data(), buffer.data(), static_cast<int>(block.size()),
                            static_cast<int>(size_bytes)) == static_cast<int>(size_bytes))
      return std::string_view(buffer);
  }
  return MakeError(StatusCode::kDataCorrupted, "compressed chunk is malformed: size_bytes={}",
                   size_bytes);
}

}  // namespace tallydb
