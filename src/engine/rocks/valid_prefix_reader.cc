#include "engine/rocks/valid_prefix_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <rocksdb/file_checksum.h>
#include <spdlog/spdlog.h>

#include <bit>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <string>

#include "base/coding.h"
#include "base/socket.h"
#include "base/status.h"

namespace tallydb::rocks {
namespace {

// The file consists of blocks, and no fragment crosses a block boundary. A fragment is a masked
// CRC-32C (4 bytes), the payload size (2), a type (1) and the payload, all little-endian. The CRC
// covers the type and the payload.
constexpr size_t kFragmentBlockSizeBytes = 32 << 10;
constexpr size_t kFragmentSizeOffset = 4;
constexpr size_t kFragmentTypeOffset = 6;
constexpr size_t kFragmentHeaderSizeBytes = 7;

constexpr uint64_t kMaximumWholeWriteAheadBytes = 64 << 20;
constexpr uint64_t kWriteAheadTailBytes = 16 << 20;

uint32_t ComputeMaskedCrc(std::string_view bytes) {
  const auto generator =
      rocksdb::GetFileChecksumGenCrc32cFactory()->CreateFileChecksumGenerator({});
  generator->Update(bytes.data(), bytes.size());
  generator->Finalize();
  return std::rotr(LoadBigEndian<uint32_t>(generator->GetChecksum().data()), 15) + 0xa282ead8;
}

size_t FindValidSizeBytes(std::string_view block) {
  for (size_t offset = 0; offset + kFragmentHeaderSizeBytes <= block.size();) {
    const auto* header = reinterpret_cast<const unsigned char*>(block.data() + offset);
    const size_t size_bytes =
        kFragmentHeaderSizeBytes + boost::endian::load_little_u16(header + kFragmentSizeOffset);
    if (size_bytes > block.size() - offset ||
        boost::endian::load_little_u32(header) !=
            ComputeMaskedCrc(block.substr(offset, size_bytes).substr(kFragmentTypeOffset))) {
      return offset;
    }
    offset += size_bytes;
  }
  return block.size();
}

class ValidPrefixReader final : public rocksdb::FSSequentialFile {
 public:
  ValidPrefixReader(std::unique_ptr<FSSequentialFile> file, std::string path,
                    uint64_t synced_size_bytes)
      : file_(std::move(file)), path_(std::move(path)), synced_size_bytes_(synced_size_bytes) {}

  rocksdb::IOStatus Read(size_t size_bytes, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* buffer,
                         rocksdb::IODebugContext* debug) override {
    *result = rocksdb::Slice();
    while (valid_bytes_.size() < size_bytes && !is_at_end_) {
      rocksdb::Slice block;
      const rocksdb::IOStatus status =
          file_->Read(block_buffer_.size(), options, &block, block_buffer_.data(), debug);
      if (!status.ok()) {
        const Status error = MakeSystemError(EIO, "read", path_);
        if (synced_size_bytes_ > 0) return rocksdb::IOStatus::IOError(error.GetMessage());
        spdlog::warn("the replication log replaces a write-ahead file: {}", error.GetMessage());
        block.clear();
      }
      const size_t valid_size_bytes = FindValidSizeBytes(block.ToStringView());
      valid_bytes_.append(block.data(), valid_size_bytes);
      is_at_end_ = valid_size_bytes < kFragmentBlockSizeBytes;
      offset_ += valid_size_bytes;
    }
    if (is_at_end_ && offset_ < synced_size_bytes_) {
      return rocksdb::IOStatus::Corruption(fmt::format(
          "{} is damaged at offset {} of {} synced bytes", path_, offset_, synced_size_bytes_));
    }
    *result = rocksdb::Slice(buffer, valid_bytes_.copy(buffer, size_bytes));
    valid_bytes_.erase(0, size_bytes);
    return rocksdb::IOStatus::OK();
  }

  rocksdb::IOStatus Skip(uint64_t /*size_bytes*/) override {
    return rocksdb::IOStatus::NotSupported("recovery reads every byte");
  }

 private:
  const std::unique_ptr<FSSequentialFile> file_;
  const std::string path_;
  const uint64_t synced_size_bytes_;
  uint64_t offset_ = 0;
  std::string block_buffer_ = std::string(kFragmentBlockSizeBytes, '\0');
  std::string valid_bytes_;
  bool is_at_end_ = false;
};

// Only a prefix of all write-ahead files is skipped, so no branch loses just its decision.
uint64_t CountSkippedBytes(const std::filesystem::path& path) {
  std::error_code error;
  const auto get_size = [&](const std::filesystem::path& file) -> uint64_t {
    const uint64_t size_bytes = std::filesystem::file_size(file, error);
    return error ? 0 : size_bytes;
  };
  const auto get_number = [](const std::filesystem::path& file) {
    return std::strtoull(file.filename().c_str(), nullptr, 10);
  };
  const uint64_t size_bytes = get_size(path);
  for (std::filesystem::directory_iterator entry(path.parent_path(), error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".log" && get_number(*entry) > get_number(path) &&
        get_size(*entry) > kMaximumWholeWriteAheadBytes)
      return size_bytes;
  }
  if (size_bytes <= kMaximumWholeWriteAheadBytes) return 0;
  return (size_bytes - kWriteAheadTailBytes) / kFragmentBlockSizeBytes * kFragmentBlockSizeBytes;
}

}  // namespace

std::unique_ptr<rocksdb::FSSequentialFile> CreateValidPrefixReader(
    std::unique_ptr<rocksdb::FSSequentialFile> file, std::string path, uint64_t synced_size_bytes) {
  if (const uint64_t skipped_bytes = path.ends_with(".log") ? CountSkippedBytes(path) : 0)
    std::ignore = file->Skip(skipped_bytes);
  return std::make_unique<ValidPrefixReader>(std::move(file), std::move(path), synced_size_bytes);
}

void ReleaseSkippedWriteAheadBytes(const std::string& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() != ".log") continue;
    const auto skipped_bytes = static_cast<off_t>(CountSkippedBytes(entry->path()));
    if (skipped_bytes == 0) continue;
    const UniqueDescriptor file(open(entry->path().c_str(), O_WRONLY | O_CLOEXEC));
    fallocate(file.Get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, skipped_bytes);
  }
}

size_t FindValidPrefixSize(std::string_view content) {
  for (size_t offset = 0;; offset += kFragmentBlockSizeBytes) {
    const size_t size_bytes = FindValidSizeBytes(content.substr(offset, kFragmentBlockSizeBytes));
    if (size_bytes < kFragmentBlockSizeBytes) return offset + size_bytes;
  }
}

}  // namespace tallydb::rocks
