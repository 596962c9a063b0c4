#include "transaction/two_phase/sync_points.h"

#include "transaction/engine_reads.h"
#include "transaction/primary_state.h"

namespace tallydb {
namespace {

std::string MakeSyncPointPrefix() { return MakeKey(kGroupStateKeyspace, "sync_point:"); }

std::string MakeSyncPointKey(const SyncPointRow& row) {
  std::string key = MakeSyncPointPrefix();
  AppendBigEndian<int64_t>(key, ~row.uptime.count());
  AppendBigEndian(key, row.point_id);
  AppendBigEndian(key, ToInteger(row.step));
  AppendBigEndian(key, row.transaction_id);
  return key;
}

Result<SyncPointRow> DecodeSyncPointKey(std::string_view key) {
  ByteReader reader(key.substr(MakeSyncPointPrefix().size()));
  const SyncPointRow row{
      GroupUptime(~reader.ReadBigEndian<int64_t>()), reader.ReadBigEndian<uint64_t>(),
      SyncPointStep{reader.ReadBigEndian<uint8_t>()}, reader.ReadBigEndian<uint64_t>()};
  if (!reader.HasFailed() && reader.IsAtEnd()) return row;
  return MakeError(StatusCode::kDataCorrupted, "the key of a sync point has {} bytes", key.size());
}

}  // namespace

KeyRange MakeSyncPointRange() { return MakePrefixRange(MakeSyncPointPrefix()); }

Status LogSyncPointStep(PrimaryState& primary, uint64_t point_id, SyncPointStep step) {
  // A primary of release 0.3.0 would delete later outcomes and keep the row.
  RETURN_IF_ERROR(RequireGroupFormat(primary.commit_service.GetGroupFormat(),
                                     GroupFormat::kVersion4, "a sync point"));
  ASSIGN_OR_RETURN(const uint64_t transaction_id, primary.AllocateUniqueIds(1));
  const GroupUptime uptime = primary.ReadUptime().value_or(GroupUptime());
  std::string mutation_list;
  AppendMutation(mutation_list,
                 {MutationType::kPut, MakeSyncPointKey({uptime, point_id, step, transaction_id}),
                  EncodeOutcomeValue(Decision::kCommit, WallTime(), uptime)});
  ASSIGN_OR_RETURN(const LogIndex index, primary.Sequence({.mutation_list = mutation_list}));
  return primary.WaitForPublication(index);
}

Result<std::vector<SyncPointRow>> ReadSyncPointRows(const EngineSnapshot& snapshot,
                                                    size_t maximum_count) {
  const auto cursor = snapshot.OpenCursor(MakeSyncPointRange(), ScanDirection::kForward);
  std::vector<SyncPointRow> rows;
  while (rows.size() < maximum_count) {
    ASSIGN_OR_RETURN(const bool has_row, AdvanceEngineCursor(*cursor));
    if (!has_row) break;
    ASSIGN_OR_RETURN(rows.emplace_back(), DecodeSyncPointKey(cursor->GetKey()));
  }
  return rows;
}

}  // namespace tallydb
