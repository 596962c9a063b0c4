#include "transaction/writes/change_list.h"

#include <algorithm>

#include "base/format_version.h"
#include "transaction/statement_waiter.h"
#include "transaction/writes/write_set.h"

namespace tallydb {
namespace {

// Also bounds the inline changes of a record, on which kLsnOffsetBitCount depends.
constexpr size_t kSegmentSizeBytes = 128 << 10;
constexpr size_t kMaximumSegmentSizeBytes = 16 << 20;
constexpr uint8_t kChangeListVersion = 2;
// Among the reserved tables, it marks a complete one or a flag. No table has this keyspace.
constexpr KeyspaceId kCompleteTableKeyspace{0};

void AppendChange(std::string& output, const Change& change) {
  output.push_back(static_cast<char>(change.type));
  AppendVarint(output, change.table_id);
  AppendLengthPrefixed(output, change.old_row);
  AppendLengthPrefixed(output, change.new_row);
}

void AppendHeader(std::string& output, const ChangeSegments& segments, GroupFormat format) {
  output.push_back(format >= GroupFormat::kVersion5 ? kChangeListVersion : 1);
  AppendVarint(output, segments.segment_count);
  if (segments.segment_count == 0) return;
  for (const uint64_t field : {segments.list_id, segments.change_count, segments.size_bytes})
    AppendVarint(output, field);
}

Result<ChangeSegments> ReadHeader(ByteReader& reader) {
  RETURN_IF_ERROR(
      CheckFormatVersion("change list", reader.ReadBigEndian<uint8_t>(), kChangeListVersion));
  ChangeSegments segments{reader.ReadVarint()};
  if (segments.segment_count != 0) {
    for (uint64_t* field : {&segments.list_id, &segments.change_count, &segments.size_bytes})
      *field = reader.ReadVarint();
  }
  if (reader.HasFailed()) return Status(StatusCode::kDataCorrupted, "change list is truncated");
  return segments;
}

LoggedChanges DecodeStagedChanges(std::string_view staged_list) {
  ByteReader reader(staged_list);
  reader.ReadLengthPrefixed();  // The history row.
  const Result<LoggedChanges> changes = DecodeLoggedChanges(reader.GetRemaining());
  CHECK(changes.IsOk(), "a staged change list of {} bytes has no header", staged_list.size());
  return *changes;
}

bool HasMark(std::string_view marked_tables, uint32_t table_id) {
  for (ByteReader tables(marked_tables); !tables.IsAtEnd();) {
    const bool is_mark = tables.ReadVarint() == ToInteger(kCompleteTableKeyspace);
    if (tables.ReadVarint() == table_id && is_mark) return true;
  }
  return false;
}

}  // namespace

std::optional<Change> ReadChange(ByteReader& reader) {
  if (reader.IsAtEnd()) return std::nullopt;
  const Change change{ChangeType{reader.ReadBigEndian<uint8_t>()},
                      static_cast<uint32_t>(reader.ReadVarint()), reader.ReadLengthPrefixed(),
                      reader.ReadLengthPrefixed()};
  if (change.type < ChangeType::kInsert || change.type > ChangeType::kCatalog) reader.MarkFailed();
  return reader.HasFailed() ? std::nullopt : std::optional(change);
}

std::string ChangeSegments::MakeSegmentKey(uint64_t segment_index) const {
  std::string key = MakeKey(kChangeSegmentKeyspace);
  AppendBigEndian(key, list_id);
  AppendBigEndian(key, segment_index);
  return key;
}

bool LoggedChanges::HasFlag(ChangeListFlag flag) const {
  return HasMark(marked_tables, static_cast<uint32_t>(flag));
}

Result<LoggedChanges> DecodeLoggedChanges(std::string_view bytes) {
  ByteReader reader(bytes);
  ASSIGN_OR_RETURN(const ChangeSegments segments, ReadHeader(reader));
  const std::string_view marked_tables = reader.ReadLengthPrefixed();
  if (reader.HasFailed()) return Status(StatusCode::kDataCorrupted, "change list is truncated");
  return LoggedChanges{static_cast<uint8_t>(bytes.front()), segments, marked_tables,
                       reader.GetRemaining()};
}

Result<ChangeHistory> DecodeChangeHistory(std::string_view value) {
  ByteReader reader(value);
  ASSIGN_OR_RETURN(const ChangeSegments segments, ReadHeader(reader));
  return ChangeHistory{segments, reader.GetRemaining()};
}

void AppendReservedUpdate(std::string& staged_list, KeyspaceId keyspace, std::string_view old_row,
                          std::string_view new_row) {
  for (ByteReader tables(DecodeStagedChanges(staged_list).marked_tables); !tables.IsAtEnd();) {
    const bool is_match = tables.ReadVarint() == ToInteger(keyspace);
    const auto table_id = static_cast<uint32_t>(tables.ReadVarint());
    if (is_match)
      return AppendChange(staged_list, {ChangeType::kUpdate, table_id, old_row, new_row});
  }
}

void OmitReservedUpdates(std::string& staged_list, size_t size_bytes) {
  staged_list.resize(size_bytes);
  // In any group format: a sender of release 0.4.0 ignores the flag, but fails at this version.
  ByteReader reader(staged_list);
  reader.ReadLengthPrefixed();  // The history row.
  staged_list[size_bytes - reader.GetRemaining().size()] = kChangeListVersion;
  const std::string_view old_tables = DecodeStagedChanges(staged_list).marked_tables;
  std::string old_field;
  AppendLengthPrefixed(old_field, old_tables);
  std::string tables(old_tables);
  AppendVarint(tables, ToInteger(kCompleteTableKeyspace));
  AppendVarint(tables, ToInteger(ChangeListFlag::kOmitsReservations));
  std::string field;
  AppendLengthPrefixed(field, tables);
  const size_t end_offset = old_tables.data() + old_tables.size() - staged_list.data();
  staged_list.replace(end_offset - old_field.size(), old_field.size(), field);
}

uint64_t GetSegmentChangeCount(std::string_view staged_list) {
  return staged_list.empty() ? 0 : DecodeStagedChanges(staged_list).segments.change_count;
}

bool IsTableComplete(std::string_view staged_list, uint32_t table_id) {
  return !staged_list.empty() && HasMark(DecodeStagedChanges(staged_list).marked_tables, table_id);
}

bool ListsReservations(std::string_view staged_list) {
  if (staged_list.empty()) return false;
  for (ByteReader tables(DecodeStagedChanges(staged_list).marked_tables); !tables.IsAtEnd();) {
    if (tables.ReadVarint() != ToInteger(kCompleteTableKeyspace)) return true;
    tables.ReadVarint();  // The table id.
  }
  return false;
}

ChangeList::ChangeList(WriteSet& write_set) : write_set_(write_set) {}
ChangeList::~ChangeList() = default;

Status ChangeList::AddChange(const Change& change) {
  const size_t old_size_bytes = open_segment_.size();
  AppendChange(open_segment_, change);
  position_.size_bytes += open_segment_.size() - old_size_bytes;
  ++position_.change_count;
  return open_segment_.size() < kSegmentSizeBytes ? Status() : CloseSegment();
}

Status ChangeList::CloseSegment() {
  if (!spilled_segments_) spilled_segments_ = write_set_.CreateEmptyCopy();
  std::string key = ChangeSegments().MakeSegmentKey(spilled_segments_->GetWriteCount());
  RETURN_IF_ERROR(
      spilled_segments_->AddWrite({MutationType::kPut, key, open_segment_}, /*is_limited=*/false));
  segments_.push_back({std::move(key), std::exchange(open_segment_, {}).size()});
  return {};
}

void ChangeList::AddReservedTable(KeyspaceId keyspace, uint32_t table_id) {
  if (std::ranges::count(reserved_tables_, std::pair(keyspace, table_id)) == 0)
    reserved_tables_.emplace_back(keyspace, table_id);
}

bool ChangeList::HasReservedTable() const {
  return std::ranges::any_of(
      reserved_tables_, [](const auto& table) { return table.first != kCompleteTableKeyspace; });
}

void ChangeList::MarkTableAsComplete(uint32_t table_id) {
  if (table_id >= ToInteger(kFirstUserKeyspace)) AddReservedTable(kCompleteTableKeyspace, table_id);
}

void ChangeList::SetFlag(ChangeListFlag flag) {
  AddReservedTable(kCompleteTableKeyspace, ToInteger(flag));
}

void ChangeList::RollbackToPosition(Position position) {
  uint64_t excess_bytes = position_.size_bytes - position.size_bytes;
  const auto shorten_size = [&](size_t size_bytes) {
    const size_t removed_bytes = std::min<uint64_t>(size_bytes, excess_bytes);
    excess_bytes -= removed_bytes;
    return size_bytes - removed_bytes;
  };
  open_segment_.resize(shorten_size(open_segment_.size()));
  while (excess_bytes > 0) {
    segments_.back().size_bytes = shorten_size(segments_.back().size_bytes);
    if (segments_.back().size_bytes == 0) segments_.pop_back();
  }
  position_ = position;
}

Result<std::string> ChangeList::Stage(uint64_t list_id, GroupFormat format,
                                      StatementWaiter& waiter) {
  if (HasSegments() && !open_segment_.empty()) RETURN_IF_ERROR(CloseSegment());
  ChangeSegments segments{0, list_id, position_.change_count, position_.size_bytes};
  // One change can have two rows that each fill a log record. Version 1 cannot split it.
  const size_t part_size_bytes =
      format >= GroupFormat::kVersion5 ? kMaximumSegmentSizeBytes : SIZE_MAX;
  for (size_t index = 0; index < segments_.size(); ++index) {
    RETURN_IF_ERROR(waiter.CheckInterruptsNow());
    ASSIGN_OR_RETURN(const auto write,
                     spilled_segments_->FindWrite(segments_[index].key, WriteSet::kAllWrites));
    CHECK(write.has_value(), "segment {} of a change list is missing", index);
    for (std::string_view bytes = write->mutation.value.substr(0, segments_[index].size_bytes);
         !bytes.empty();) {
      const std::string_view part = bytes.substr(0, part_size_bytes);
      RETURN_IF_ERROR(write_set_.AddWrite(
          {MutationType::kPut, segments.MakeSegmentKey(segments.segment_count++), part},
          /*is_limited=*/false));
      bytes.remove_prefix(part.size());
    }
  }
  spilled_segments_.reset();

  std::string history;
  if (HasSegments() || !catalog_undo_.empty()) {
    AppendHeader(history, segments, format);
    history += catalog_undo_;
  }
  std::string tables;
  for (const auto& [keyspace, table_id] : reserved_tables_) {
    AppendVarint(tables, ToInteger(keyspace));
    AppendVarint(tables, table_id);
  }
  std::string output;
  AppendLengthPrefixed(output, history);
  AppendHeader(output, segments, format);
  AppendLengthPrefixed(output, tables);
  output += open_segment_;
  return output;
}

}  // namespace tallydb
