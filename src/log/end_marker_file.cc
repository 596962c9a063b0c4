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
// Each sector holds a copy. The last one is in another 4 KiB block, which a disk loses separately.
constexpr size_t kEndMarkerFileSizeBytes = 4096 + kSectorSizeBytes;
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
  const std::string sector = EncodeState(kEndMarkerVersion, payload);
  std::string content;
  while (content.size() < kEndMarkerFileSizeBytes) content += sector;
  return content;
}

Result<StoredEndMarker> ReadEndMarkerCopy(FileSystem& file_system, const std::string& directory,
                                          uint64_t offset) {
  const std::string path = GetEndMarkerPath(directory);
  const Result<std::unique_ptr<File>> file = file_system.OpenFile(path, OpenMode::kReadOnly);
  if (file.GetStatus().GetCode() == StatusCode::kUndefinedFile)
    return MakeError(StatusCode::kDataCorrupted, "file {} is missing", path);
  RETURN_IF_ERROR(file.GetStatus());
  std::array<char, kSectorSizeBytes> sector{};
  ASSIGN_OR_RETURN(const size_t size_bytes, (*file)->Read(offset, sector));
  ASSIGN_OR_RETURN(const std::string_view payload,
                   DecodeState(path, kEndMarkerVersion, {sector.data(), size_bytes}));
  ByteReader reader(payload);
  return StoredEndMarker{
      .segment_number = reader.ReadVarint(),
      .salt = reader.ReadVarint(),
      .end = {.last_position = {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}},
              .epoch_start_index = LogIndex{reader.ReadVarint()}}};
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
  if (!VerifyEndMarkerFile(file_system, directory).IsOk()) {
    const Result<StoredEndMarker> stored = ReadEndMarkerFile(file_system, directory);
    RETURN_IF_ERROR(ReplaceFileAtomically(file_system, path,
                                          EncodeEndMarker(stored.IsOk() ? *stored : marker)));
  }
  return file_system.OpenFile(path, OpenMode::kDirect);
}

Status WriteEndMarkerFile(File& file, const StoredEndMarker& marker) {
  const std::string content = EncodeEndMarker(marker);
  alignas(kDirectBufferAlignment) std::array<char, kEndMarkerFileSizeBytes> buffer{};
  CHECK(content.size() == buffer.size(), "the end marker has size_bytes={}", content.size());
  content.copy(buffer.data(), buffer.size());
  RETURN_IF_ERROR(file.Write(0, {buffer.data(), buffer.size()}));
  return file.Sync();
}

// The copies differ only after an interrupted write. Its entries are synced but not acknowledged,
// so each copy is a valid bound.
Result<StoredEndMarker> ReadEndMarkerFile(FileSystem& file_system, const std::string& directory) {
  Result<StoredEndMarker> first = ReadEndMarkerCopy(file_system, directory, 0);
  if (first.IsOk()) return first;
  Result<StoredEndMarker> last =
      ReadEndMarkerCopy(file_system, directory, kEndMarkerFileSizeBytes - kSectorSizeBytes);
  return last.IsOk() ? last : first;
}

Status VerifyEndMarkerFile(FileSystem& file_system, const std::string& directory) {
  for (uint64_t offset = 0; offset < kEndMarkerFileSizeBytes; offset += kSectorSizeBytes)
    RETURN_IF_ERROR(ReadEndMarkerCopy(file_system, directory, offset).GetStatus());
  return MakeOkStatus();
}

}  // namespace tallydb
