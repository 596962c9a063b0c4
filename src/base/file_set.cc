#include "base/file_set.h"

#include <algorithm>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr uint32_t kFileSetFormatVersion = 1;

}  // namespace

Status WriteFileSet(FileSystem& file_system, const std::string& record_path, const FileSet& set) {
  std::string payload;
  AppendVarint(payload, ToInteger(set.position.epoch));
  AppendVarint(payload, ToInteger(set.position.index));
  for (const FileSetMember& member : set.members) {
    AppendLengthPrefixed(payload, member.name);
    AppendVarint(payload, member.size_bytes);
    AppendVarint(payload, member.checksum ? 1 : 0);
    if (member.checksum) AppendBigEndian(payload, *member.checksum);
  }
  return WriteStateFile(file_system, record_path, kFileSetFormatVersion, payload);
}

Result<std::optional<FileSet>> ReadFileSet(FileSystem& file_system,
                                           const std::string& record_path) {
  ASSIGN_OR_RETURN(const std::optional<std::string> payload,
                   ReadStateFile(file_system, record_path, kFileSetFormatVersion));
  if (!payload) return std::nullopt;
  ByteReader reader(*payload);
  FileSet set{.position = {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}}};
  while (!reader.IsAtEnd()) {
    FileSetMember member{std::string(reader.ReadLengthPrefixed()), reader.ReadVarint()};
    if (reader.ReadVarint() != 0) member.checksum = reader.ReadBigEndian<uint64_t>();
    set.members.push_back(std::move(member));
  }
  if (!reader.HasFailed()) return set;
  return MakeError(StatusCode::kDataCorrupted, "file list {} is malformed", record_path);
}

Status FileVerifier::OpenAndCheckSize() {
  Result<std::unique_ptr<File>> file = file_system_.OpenFile(path_, mode_);
  if (file.GetStatus().GetCode() == StatusCode::kUndefinedFile) {
    return MakeError(StatusCode::kDataCorrupted, "file {} is missing", path_);
  }
  ASSIGN_OR_RETURN(file_, std::move(file));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file_->GetSizeBytes());
  if (size_bytes == member_.size_bytes) return MakeOkStatus();
  return MakeError(StatusCode::kDataCorrupted, "file {} has {} bytes, expected {}", path_,
                   size_bytes, member_.size_bytes);
}

Result<bool> FileVerifier::VerifyNextBlock(size_t block_size_bytes) {
  if (!file_) RETURN_IF_ERROR(OpenAndCheckSize());
  if (!member_.checksum) return true;
  const size_t size_bytes = std::min<uint64_t>(block_size_bytes, member_.size_bytes - offset_);
  ASSIGN_OR_RETURN(const std::string_view bytes, reader_.ReadRange(*file_, offset_, size_bytes));
  checksum_.AppendBytes(bytes);
  offset_ += size_bytes;
  if (offset_ < member_.size_bytes) return false;
  if (checksum_.GetChecksum() == *member_.checksum) return true;
  return MakeError(StatusCode::kDataCorrupted, "checksum mismatch in {}: size_bytes={}", path_,
                   member_.size_bytes);
}

Status FileVerifier::VerifyRemainingBlocks() {
  while (true) {
    ASSIGN_OR_RETURN(const bool is_complete, VerifyNextBlock(4 * kBlockSizeBytes));
    if (is_complete) return MakeOkStatus();
  }
}

}  // namespace tallydb
