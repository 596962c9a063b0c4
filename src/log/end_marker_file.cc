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

}  // namespace

Result<std::unique_ptr<File>> OpenEndMarkerFile(FileSystem& file_system,
                                                const std::string& directory) {
  const std::string path = JoinPath(directory, kEndMarkerName);
  if (!ReadEndMarkerFile(file_system, directory)) {
    RETURN_IF_ERROR(file_system.Remove(path));
    RETURN_IF_ERROR(file_system.OpenFile(path, OpenMode::kCreate).GetStatus());
  }
  return file_system.OpenFile(path, OpenMode::kDirect);
}

Status WriteEndMarkerFile(File& file, const StoredEndMarker& marker) {
  std::string payload;
  for (const uint64_t field :
       {marker.segment_number, marker.salt, ToInteger(marker.end.last_position.epoch),
        ToInteger(marker.end.last_position.index), ToInteger(marker.end.epoch_start_index)}) {
    AppendVarint(payload, field);
  }
  payload.resize(kEndMarkerPayloadSizeBytes);
  const std::string content = EncodeState(kEndMarkerVersion, payload);
  alignas(kDirectBufferAlignment) std::array<char, kSectorSizeBytes> sector{};
  CHECK(content.size() == sector.size(), "the end marker has size_bytes={}", content.size());
  content.copy(sector.data(), sector.size());
  RETURN_IF_ERROR(file.Write(0, {sector.data(), sector.size()}));
  return file.Sync();
}

std::optional<StoredEndMarker> ReadEndMarkerFile(FileSystem& file_system,
                                                 const std::string& directory) {
  const auto payload =
      ReadStateFile(file_system, JoinPath(directory, kEndMarkerName), kEndMarkerVersion);
  if (!payload.IsOk() || !*payload) return std::nullopt;
  ByteReader reader(**payload);
  return StoredEndMarker{
      .segment_number = reader.ReadVarint(),
      .salt = reader.ReadVarint(),
      .end = {.last_position = {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}},
              .epoch_start_index = LogIndex{reader.ReadVarint()}}};
}

}  // namespace tallydb
