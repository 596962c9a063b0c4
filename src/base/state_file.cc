#include "base/state_file.h"

#include "base/checksum.h"
#include "base/coding.h"
#include "base/format_version.h"

namespace tallydb {

std::string EncodeState(uint32_t format_version, std::string_view payload) {
  std::string content;
  AppendBigEndian(content, format_version);
  AppendBigEndian(content, ComputeChecksum(payload, format_version));
  return content.append(payload);
}

Result<std::string_view> DecodeState(std::string_view path, uint32_t format_version,
                                     std::string_view content) {
  ByteReader reader(content);
  const auto found_version = reader.ReadBigEndian<uint32_t>();
  const auto checksum = reader.ReadBigEndian<uint64_t>();
  if (reader.HasFailed() || checksum != ComputeChecksum(reader.GetRemaining(), found_version)) {
    return MakeError(StatusCode::kDataCorrupted, "checksum mismatch in {}: size_bytes={}", path,
                     content.size());
  }
  RETURN_IF_ERROR(CheckFormatVersion(path, found_version, format_version));
  return reader.GetRemaining();
}

Status WriteStateFile(FileSystem& file_system, const std::string& path, uint32_t format_version,
                      std::string_view payload) {
  return ReplaceFileAtomically(file_system, path, EncodeState(format_version, payload));
}

Result<std::optional<std::string>> ReadStateFile(FileSystem& file_system, const std::string& path,
                                                 uint32_t format_version) {
  Result<std::string> content = ReadWholeFile(file_system, path);
  if (content.GetStatus().GetCode() == StatusCode::kUndefinedFile) return std::nullopt;
  RETURN_IF_ERROR(content.GetStatus());
  ASSIGN_OR_RETURN(const std::string_view payload, DecodeState(path, format_version, *content));
  return std::string(payload);
}

}  // namespace tallydb
