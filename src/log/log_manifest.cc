#include "log/log_manifest.h"

#include <algorithm>

#include "base/coding.h"
#include "base/state_file.h"

namespace tallydb {
namespace {

constexpr std::string_view kManifestName = "manifest";

void AppendPosition(std::string& output, LogPosition position) {
  AppendVarint(output, ToInteger(position.epoch));
  AppendVarint(output, ToInteger(position.index));
}

LogPosition ReadPosition(ByteReader& reader) {
  return {Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}};
}

}  // namespace

std::optional<Epoch> LogManifest::FindEpoch(LogIndex index) const {
  if (index < start.index || index > GetLastIndex()) return std::nullopt;
  const auto next = std::ranges::upper_bound(epoch_starts, index, {}, &LogPosition::index);
  return next == epoch_starts.begin() ? start.epoch : next[-1].epoch;
}

const Segment* LogManifest::FindSegment(LogIndex index) const {
  if (index <= start.index || index > GetLastIndex()) return nullptr;
  return &*std::ranges::lower_bound(segments, index, {}, &Segment::last_index);
}

void LogManifest::AddEntry(LogPosition position, WallTime time) {
  if (epoch_starts.empty() || epoch_starts.back().epoch != position.epoch) {
    epoch_starts.push_back(position);
  }
  segments.back().last_index = position.index;
  segments.back().last_entry_time = time;
}

void LogManifest::RemoveEntriesAfter(LogIndex last_index) {
  std::erase_if(segments, [&](const Segment& segment) { return segment.first_index > last_index; });
  if (!segments.empty()) segments.back().last_index = last_index;
  std::erase_if(epoch_starts, [&](LogPosition position) { return position.index > last_index; });
}

void LogManifest::RemoveSegmentsThrough(LogIndex index) {
  const auto first_retained = std::ranges::upper_bound(segments.begin(), segments.end() - 1, index,
                                                       {}, &Segment::last_index);
  const LogIndex first_index = first_retained->first_index;
  const std::optional<Epoch> first_epoch = FindEpoch(first_index);
  start = {*FindEpoch(first_index - 1), first_index - 1};
  segments.erase(segments.begin(), first_retained);
  std::erase_if(epoch_starts, [&](LogPosition position) { return position.index <= first_index; });
  if (first_epoch) epoch_starts.insert(epoch_starts.begin(), {*first_epoch, first_index});
}

Status WriteLogManifest(FileSystem& file_system, const std::string& directory,
                        const LogManifest& manifest) {
  std::string payload;
  AppendPosition(payload, manifest.start);
  AppendVarint(payload, manifest.segments.size());
  for (const Segment& segment : manifest.segments) {
    AppendVarint(payload, segment.number);
    AppendBigEndian(payload, segment.salt);
    AppendVarint(payload, segment.last_index + 1 - segment.first_index);
    AppendBigEndian<int64_t>(payload, segment.last_entry_time.time_since_epoch().count());
    AppendVarint(payload, segment.size_bytes);
  }
  for (const LogPosition position : manifest.epoch_starts) AppendPosition(payload, position);
  const std::string path = JoinPath(directory, kManifestName);
  // Commits wait for a rotation and for a purge.
  const std::shared_ptr<void> previous_file = file_system.DeferReclamation(path);
  return WriteStateFile(file_system, path, kLogFormatVersion, payload);
}

Result<LogManifest> DecodeLogManifest(std::string_view payload) {
  ByteReader reader(payload);
  LogManifest manifest{.start = ReadPosition(reader)};
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.HasFailed(); --count) {
    Segment segment{.number = reader.ReadVarint(),
                    .salt = reader.ReadBigEndian<uint64_t>(),
                    .first_index = manifest.GetLastIndex() + 1};
    segment.last_index = manifest.GetLastIndex() + reader.ReadVarint();
    segment.last_entry_time = WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>()));
    segment.size_bytes = reader.ReadVarint();
    manifest.segments.push_back(segment);
  }
  while (!reader.IsAtEnd()) manifest.epoch_starts.push_back(ReadPosition(reader));
  if (reader.HasFailed() || manifest.segments.empty()) {
    return MakeError(StatusCode::kDataCorrupted, "log manifest is malformed: size_bytes={}",
                     payload.size());
  }
  return manifest;
}

Result<std::optional<LogManifest>> ReadLogManifest(FileSystem& file_system,
                                                   const std::string& directory) {
  ASSIGN_OR_RETURN(
      const std::optional<std::string> payload,
      ReadStateFile(file_system, JoinPath(directory, kManifestName), kLogFormatVersion));
  if (!payload) return std::nullopt;
  ASSIGN_OR_RETURN(LogManifest manifest, DecodeLogManifest(*payload));
  return manifest;
}

}  // namespace tallydb
