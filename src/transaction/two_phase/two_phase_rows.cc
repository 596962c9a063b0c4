#include "transaction/two_phase/two_phase_rows.h"

#include <algorithm>

#include "base/format_version.h"

namespace tallydb {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr uint8_t kOutcomeWithUptimeVersion = 2;
constexpr uint8_t kIndexedOutcomeVersion = 3;

void AppendTime(std::string& output, WallTime time) {
  AppendBigEndian<int64_t>(output, time.time_since_epoch().count());
}

WallTime ReadTime(ByteReader& reader) {
  return WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>()));
}

template <typename Enumeration>
Enumeration ReadEnumeration(ByteReader& reader, Enumeration maximum) {
  const auto value = reader.ReadBigEndian<uint8_t>();
  if (value > ToInteger(maximum)) reader.MarkFailed();
  return static_cast<Enumeration>(value);
}

// Reads a count, then calls `read_element` that many times or until the reader fails.
void ReadElements(ByteReader& reader, absl::FunctionRef<void()> read_element) {
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.HasFailed(); --count)
    read_element();
}

void AppendKeySet(std::string& output, const KeySet& set) {
  AppendVarint(output, set.GetKeys().size());
  for (const std::string& key : set.GetKeys()) AppendLengthPrefixed(output, key);
  AppendVarint(output, set.GetRanges().size());
  for (const auto& [begin, end] : set.GetRanges()) {
    AppendLengthPrefixed(output, begin);
    AppendLengthPrefixed(output, end);
  }
}

KeySet ReadKeySet(ByteReader& reader) {
  KeySet set;
  ReadElements(reader, [&] { set.AddKey(reader.ReadLengthPrefixed()); });
  ReadElements(reader, [&] {
    set.AddRange(
        {std::string(reader.ReadLengthPrefixed()), std::string(reader.ReadLengthPrefixed())});
  });
  return set;
}

}  // namespace

std::string MakePrepareKey(PrepareSlot slot) {
  std::string key = MakeKey(kPreparedKeyspace);
  AppendBigEndian(key, slot);
  return key;
}

std::string MakeLockRowKey(PrepareSlot slot, uint32_t row_index) {
  std::string key = MakeKey(kPreparedLocksKeyspace);
  AppendBigEndian(key, slot);
  AppendBigEndian(key, row_index);
  return key;
}

Result<PrepareSlot> DecodePrepareSlot(std::string_view key) {
  ByteReader reader(key.substr(kKeyspacePrefixSizeBytes));
  const auto slot = reader.ReadBigEndian<PrepareSlot>();
  if (!reader.HasFailed()) return slot;
  return MakeError(StatusCode::kDataCorrupted, "prepare record key has only {} bytes", key.size());
}

std::string MakeRoleOutcomeKey(std::string_view gid, std::string_view role) {
  return MakeKey(kOutcomeKeyspace, gid).append(1, '\0').append(role);
}

std::string MakeOutcomeExpiryKey(std::string_view outcome_key, std::chrono::milliseconds uptime) {
  std::string key = MakeKey(kOutcomeExpiryKeyspace);
  AppendBigEndian<int64_t>(key, uptime.count());
  return key.append(outcome_key.substr(kKeyspacePrefixSizeBytes));
}

std::string MakeExpiringOutcomeKey(std::string_view expiry_key) {
  return MakeKey(kOutcomeKeyspace, expiry_key.substr(kKeyspacePrefixSizeBytes + sizeof(int64_t)));
}

std::string EncodePrepareRecord(const PrepareRecord& record) {
  std::string output;
  output.reserve(record.mutation_list.size() + 256);
  output.push_back(static_cast<char>(record.format));
  AppendLengthPrefixed(output, record.info.gid);
  AppendLengthPrefixed(output, record.info.owner);
  AppendLengthPrefixed(output, record.info.database);
  AppendTime(output, record.info.prepared_at);
  AppendVarint(output, record.info.transaction_id);
  AppendLengthPrefixed(output, record.mutation_list);
  output.push_back(static_cast<char>(record.large_write_id.has_value()));
  if (record.large_write_id) {
    AppendVarint(output, ToInteger(record.large_write_id->epoch));
    AppendVarint(output, ToInteger(record.large_write_id->index));
  }
  AppendVarint(output, record.table_locks.size());
  for (const HeldTableLock& lock : record.table_locks) {
    AppendVarint(output, lock.table_id);
    output.push_back(static_cast<char>(lock.mode));
  }
  AppendVarint(output, record.row_locks.size());
  for (const ExportedRowLock& lock : record.row_locks) {
    AppendLengthPrefixed(output, lock.key);
    output.push_back(static_cast<char>(lock.mode));
  }
  AppendVarint(output, record.lock_row_count);
  output.push_back(static_cast<char>(record.read_write_set.has_value()));
  if (record.read_write_set) {
    AppendKeySet(output, record.read_write_set->reads);
    AppendKeySet(output, record.read_write_set->writes);
  }
  if (record.format < GroupFormat::kVersion2) return output;
  AppendVarint(output, record.removals.GetRemovals().size());
  for (const RowRemoval& removal : record.removals.GetRemovals()) {
    output.push_back(static_cast<char>(removal.kind));
    AppendLengthPrefixed(output, removal.key);
    AppendLengthPrefixed(output, removal.new_key);
  }
  AppendVarint(output, record.reservations.size());
  for (std::string bytes; const auto& [key, reservation] : record.reservations) {
    bytes.clear();
    AppendReservation(bytes, reservation);
    AppendLengthPrefixed(output, key);
    AppendLengthPrefixed(output, bytes);
  }
  if (!record.change_list.empty()) AppendLengthPrefixed(output, record.change_list);
  return output;
}

Result<PrepareRecord> DecodePrepareRecord(std::string_view value) {
  ByteReader reader(value);
  PrepareRecord record{.format = GroupFormat{reader.ReadBigEndian<uint8_t>()}};
  RETURN_IF_ERROR(CheckFormatVersion("prepare record", ToInteger(record.format),
                                     ToInteger(kLatestGroupFormat)));
  record.info.gid = reader.ReadLengthPrefixed();
  record.info.owner = reader.ReadLengthPrefixed();
  record.info.database = reader.ReadLengthPrefixed();
  record.info.prepared_at = ReadTime(reader);
  record.info.transaction_id = reader.ReadVarint();
  record.mutation_list = reader.ReadLengthPrefixed();
  if (reader.ReadBigEndian<uint8_t>() != 0) {
    record.large_write_id = LargeWriteId{Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}};
  }
  ReadElements(reader, [&] {
    record.table_locks.push_back({static_cast<uint32_t>(reader.ReadVarint()),
                                  ReadEnumeration(reader, TableLockMode::kAccessExclusive)});
  });
  ReadElements(reader, [&] {
    record.row_locks.push_back(
        {std::string(reader.ReadLengthPrefixed()), ReadEnumeration(reader, RowLockMode::kUpdate)});
    if (record.row_locks.back().key.size() < kKeyspacePrefixSizeBytes) reader.MarkFailed();
  });
  record.lock_row_count = static_cast<uint32_t>(reader.ReadVarint());
  if (reader.ReadBigEndian<uint8_t>() != 0) {
    record.read_write_set = ReadWriteSet{ReadKeySet(reader), ReadKeySet(reader)};
  }
  if (record.format >= GroupFormat::kVersion2) {
    ReadElements(reader, [&] {
      const auto kind = ReadEnumeration(reader, RowRemoval::Kind::kUnknown);
      const std::string_view key = reader.ReadLengthPrefixed();
      if (key.size() < kKeyspacePrefixSizeBytes) reader.MarkFailed();
      record.removals.Add(kind, key, reader.ReadLengthPrefixed());
    });
    ReadElements(reader, [&] {
      const std::string_view key = reader.ReadLengthPrefixed();
      Result<Reservation> reservation = DecodeReservation(reader.ReadLengthPrefixed());
      if (key.size() < kKeyspacePrefixSizeBytes || !reservation.IsOk()) return reader.MarkFailed();
      record.reservations.emplace_back(key, *std::move(reservation));
    });
  }
  if (record.format >= GroupFormat::kVersion4 && !reader.IsAtEnd())
    record.change_list = reader.ReadLengthPrefixed();
  if (reader.HasFailed() || !reader.IsAtEnd()) {
    return MakeError(StatusCode::kDataCorrupted, "prepare record of gid \"{}\" is malformed",
                     record.info.gid);
  }
  return record;
}

std::string EncodeOutcomeValue(Decision decision, WallTime decided_at,
                               std::optional<std::chrono::milliseconds> uptime,
                               std::string_view owner, bool is_indexed) {
  const uint8_t version = is_indexed ? kIndexedOutcomeVersion
                          : uptime   ? kOutcomeWithUptimeVersion
                                     : 1;
  std::string output{static_cast<char>(version), static_cast<char>(decision)};
  AppendTime(output, decided_at);
  if (!uptime) return output;
  AppendVarint(output, uptime->count());
  AppendLengthPrefixed(output, owner);
  return output;
}

Result<OutcomeInfo> DecodeOutcomeRow(std::string_view key, std::string_view value) {
  ByteReader reader(value);
  const auto version = reader.ReadBigEndian<uint8_t>();
  RETURN_IF_ERROR(CheckFormatVersion("gid outcome", version, kIndexedOutcomeVersion));
  key.remove_prefix(kKeyspacePrefixSizeBytes);
  OutcomeInfo outcome{std::string(key.substr(0, key.find('\0'))),
                      ReadEnumeration(reader, Decision::kRollback), ReadTime(reader)};
  if (version >= kOutcomeWithUptimeVersion) {
    outcome.uptime = std::chrono::milliseconds(reader.ReadVarint());
    outcome.owner = reader.ReadLengthPrefixed();
  }
  outcome.is_indexed = version >= kIndexedOutcomeVersion;
  if (reader.HasFailed() || !reader.IsAtEnd() || outcome.decision < Decision::kCommit) {
    return MakeError(StatusCode::kDataCorrupted, "outcome of gid \"{}\" is malformed", outcome.gid);
  }
  return outcome;
}

}  // namespace tallydb
