#include "log/end_marker_file.h"

#include <array>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr std::string_view kEndMarkerName = "end_marker";
constexpr uint32_t kEndMarkerVersion = 1;
// With the header of a state file, this fills one sector.
constexpr size_t kEndMarkerPayloadSizeBytes = 500;
constexpr uint64_t kSaltTagMask = uint64_t{0xffffff} << 40;
constexpr uint64_t kSaltTag = uint64_t{0x454e44} << 40;

std::string EncodeEndMarker(const StoredEndMarker& marker) {
  std::string payload;
  for (const uint64_t field :
       {marker.segment_number, marker.salt, ToInteger(marker.end.last_position.epoch),
        ToInteger(marker.end.last_position.index), ToInteger(marker.end.epoch_start_index)}) {
    AppendVarint(payload, field);
  }
  payload.resize(kEndMarkerPayloadSizeBytes);
  return EncodeState(kEndMarkerVersion, payload);
}

}  // namespace

uint64_t AddEndMarkerTag(uint64_t salt) { return (salt & ~kSaltTagMask) | kSaltTag; }

bool HasEndMarkerTag(uint64_t salt) { return (salt & kSaltTagMask) == kSaltTag; }

std::string GetEndMarkerPath(const std::string& directory) {
  return JoinPath(directory, kEndMarkerName);
}

Result<std::unique_ptr<File>> OpenEndMarkerFile(FileSystem& file_system,
                                                const std::string& directory,
                                                const StoredEndMarker& marker) {
  const std::string path = GetEndMarkerPath(directory);
  if (!ReadEndMarkerFile(file_system, directory).IsOk())
    RETURN_IF_ERROR(ReplaceFileAtomically(file_system, path, EncodeEndMarker(marker)));
  return file_system.OpenFile(path, OpenMode::kDirect);
}

Status WriteEndMarkerFile(File& file, const StoredEndMarker& marker) {
  const std::string content = EncodeEndMarker(marker);
  alignas(kDirectBufferAlignment) std::array<char, kSectorSizeBytes> sector{};
  CHECK(content.size() == sector.size(), "the end marker has size_bytes={}", content.size());
  content.copy(sector.data(), sector.size());
  RETURN_IF_ERROR(file.Write(0, {sector.data(), sector.size()}));
  return file.Sync();
}

Result<StoredEndMarker> ReadEndMarkerFile(FileSystem& file_system, const std::string& directory) {
  const std::string path = GetEndMarkerPath(directory);
  ASSIGN_OR_RETURN(const auto payload, ReadStateFile(file_system, path, kEndMarkerVersion));
  if (!payload) return MakeError(StatusCode::kDataCorrupted, "file {} is missing", path);
  ByteReader reader(*payload);
  return StoredEndMarker{
      .segment_number = reader.ReadVarint(),
      .salt = reader.ReadVarint(),
      .end = {.last_position = {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}},
              .epoch_start_index = LogIndex{reader.ReadVarint()}}};
}

}  // namespace tallydb
