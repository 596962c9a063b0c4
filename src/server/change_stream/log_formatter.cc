#include "server/change_stream/log_formatter.h"

#include <algorithm>

#include "commit/large_write/large_write_rows.h"
#include "transaction/engine_reads.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {
namespace {

// True for the records with which a group maintains itself.
bool IsInternalRecord(const GroupRecord& record) {
  if (record.type == GroupRecordType::kComparisonPoint) return true;
  ByteReader reader(record.mutation_list);
  const std::optional<Mutation> mutation = ReadMutation(reader);
  return mutation && reader.IsAtEnd() && GetKeyspace(mutation->key) == kGroupStateKeyspace;
}

bool HasCatalogMutation(std::string_view mutation_list) {
  for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);) {
    if (GetKeyspace(mutation->key) == kCatalogKeyspace) return true;
  }
  return false;
}

Result<bool> ChangesCatalog(const LogEntry& entry) {
  bool changes_catalog = false;
  RETURN_IF_ERROR(VisitRecords(entry, [&](const GroupRecord& record) {
    changes_catalog |= HasCatalogMutation(record.mutation_list);
    return MakeOkStatus();
  }));
  return changes_catalog;
}

}  // namespace

Result<std::set<std::string>> ListOpenPrepareGids(const EngineSnapshot& snapshot) {
  std::set<std::string> gids;
  RETURN_IF_ERROR(VisitKeyspace(
      snapshot, kPreparedKeyspace, [&](std::string_view, std::string_view value) -> Status {
        ASSIGN_OR_RETURN(const PrepareRecord prepare, DecodePrepareRecord(value));
        gids.insert(prepare.info.gid);
        return MakeOkStatus();
      }));
  return gids;
}

Status LogFormatter::LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index,
                                 std::string_view logged_history) {
  if (is_resumed_) {
    ASSIGN_OR_RETURN(const std::vector<LargeWriteSummary> summaries, ListLargeWrites(snapshot));
    for (const LargeWriteSummary& summary : summaries) {
      if (summary.state < LargeWriteState::kPrepared) large_writes_.try_emplace(summary.id);
    }
  }
  return records_.LoadCatalog(snapshot, first_index, logged_history);
}

Status LogFormatter::EnableChunkCheck(const EngineSnapshot& snapshot, LogIndex applied_index) {
  ASSIGN_OR_RETURN(const std::vector<LargeWriteSummary> summaries, ListLargeWrites(snapshot));
  for (const LargeWriteSummary& summary : summaries) {
    if (summary.state != LargeWriteState::kFinished) open_snapshot_writes_.insert(summary.id);
  }
  snapshot_index_ = applied_index;
  return MakeOkStatus();
}

void LogFormatter::AddKeyModifiers(sql::KeyModifiers modifiers) {
  modifiers.insert(records_.GetKeyModifiers().begin(), records_.GetKeyModifiers().end());
  records_.SetKeyModifiers(std::move(modifiers));
}

void LogFormatter::AddUnknownKeyChange(LogIndex index, std::string table_name) {
  // A snapshot that precedes the entry has the earlier definition.
  if (!snapshot_index_ || index <= *snapshot_index_)
    unknown_key_changes_[index] = std::move(table_name);
}

Status LogFormatter::SetFinalizedIndex(const EngineSnapshot& snapshot, LogIndex index) {
  bool has_prepared_ddl = false;
  RETURN_IF_ERROR(VisitKeyspace(
      snapshot, kPreparedKeyspace, [&](std::string_view, std::string_view value) -> Status {
        ASSIGN_OR_RETURN(const PrepareRecord prepare, DecodePrepareRecord(value));
        has_prepared_ddl |= HasCatalogMutation(prepare.mutation_list);
        return MakeOkStatus();
      }));
  if (!has_prepared_ddl) finalized_index_ = index;
  return MakeOkStatus();
}

std::string LogFormatter::EncodeState() const {
  std::string state;
  AppendVarint(state, is_resumed_ ? 1 : 0);
  for (const auto& [id, write] : large_writes_) {
    AppendVarint(state, ToInteger(id.epoch));
    AppendVarint(state, ToInteger(id.index));
    AppendVarint(state, write.chunk_count);
    AppendVarint(state, write.has_first_chunk ? 1 : 0);
    AppendVarint(state, write.is_prepared ? 1 : 0);
  }
  return state;
}

std::string LogFormatter::EncodeChunkState() const {
  std::string state;
  for (const auto& [id, write] : large_writes_) {
    AppendVarint(state, write.has_unknown_rows ? 1 : 0);
    AppendVarint(state, write.keyspaces.size());
    for (const KeyspaceId keyspace : write.keyspaces) AppendVarint(state, ToInteger(keyspace));
  }
  return state;
}

std::string LogFormatter::EncodeDefinitionState(std::string_view chunk_state) const {
  std::string state;
  AppendVarint(state, has_unknown_keys_ ? 1 : 0);
  AppendVarint(state, records_.GetKeyModifiers().size());
  for (const auto& [column, modifier] : records_.GetKeyModifiers()) {
    AppendVarint(state, ToInteger(column.first));
    AppendVarint(state, column.second);
    AppendVarint(state, static_cast<uint32_t>(modifier));
  }
  state += chunk_state;
  // Omits default values. A stream from a token that release 0.2.0 accepts keeps printing such
  // tokens, because an empty state also restores has_unknown_keys_.
  // The stream that resumes at a key change must know that this one has accepted it.
  if (!has_entry_key_change_ &&
      state.find_first_not_of('\0', has_restored_empty_state_ ? 1 : 0) == std::string::npos)
    state.clear();
  return state;
}

bool LogFormatter::RestoreDefinitionState(std::string_view state) {
  if (state.empty()) {
    // Release 0.2.0 does not record which keys it has printed.
    has_unknown_keys_ = has_restored_empty_state_ = true;
    return true;
  }
  ByteReader reader(state);
  has_unknown_keys_ = reader.ReadVarint() != 0;
  sql::KeyModifiers modifiers;
  for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.HasFailed(); --count) {
    const auto keyspace = static_cast<KeyspaceId>(reader.ReadVarint());
    const auto column_index = static_cast<uint16_t>(reader.ReadVarint());
    modifiers[{keyspace, column_index}] = static_cast<int32_t>(reader.ReadVarint());
  }
  records_.SetKeyModifiers(std::move(modifiers));
  for (auto& [id, write] : large_writes_) {
    write.has_unknown_rows = reader.ReadVarint() != 0;
    for (uint64_t count = reader.ReadVarint(); count > 0 && !reader.HasFailed(); --count)
      write.keyspaces.insert(static_cast<KeyspaceId>(reader.ReadVarint()));
  }
  return !reader.HasFailed() && reader.IsAtEnd();
}

bool LogFormatter::RestoreState(std::string_view state, std::string_view definition_state) {
  ByteReader reader(state);
  is_resumed_ = reader.ReadVarint() != 0;
  large_writes_.clear();
  while (!reader.IsAtEnd() && !reader.HasFailed()) {
    const LargeWriteId id{Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}};
    LargeWrite& write = large_writes_[id];
    write.chunk_count = static_cast<uint32_t>(reader.ReadVarint());
    write.has_first_chunk = reader.ReadVarint() != 0;
    write.is_prepared = reader.ReadVarint() != 0;
  }
  return !reader.HasFailed() && RestoreDefinitionState(definition_state);
}

Status LogFormatter::WriteOpenTransactions(const EngineSnapshot& snapshot,
                                           const OpenTransactionFilter& filter,
                                           OutputWriter write_output) {
  // An open transaction has locked its tables, so their newest definitions describe its rows.
  RecordFormatter records(format_);
  RETURN_IF_ERROR(records.LoadCatalog(snapshot, LogIndex{UINT64_MAX}));
  const auto write_record = [&](const GroupRecord& record) {
    std::string line;
    RETURN_IF_ERROR(records.AppendRecord(record, line));
    records_.SetKeyModifiers(records.GetKeyModifiers());
    return write_output(line);
  };
  std::map<LargeWriteId, std::string> prepared_mutations;
  RETURN_IF_ERROR(VisitKeyspace(
      snapshot, kPreparedKeyspace, [&](std::string_view, std::string_view value) -> Status {
        ASSIGN_OR_RETURN(const PrepareRecord prepare, DecodePrepareRecord(value));
        if (prepare.large_write_id)
          prepared_mutations[*prepare.large_write_id] = prepare.mutation_list;
        return MakeOkStatus();
      }));

  ASSIGN_OR_RETURN(const std::vector<LargeWriteSummary> summaries, ListLargeWrites(snapshot));
  std::string chunk;
  for (const LargeWriteSummary& summary : summaries) {
    const bool is_prepared = summary.state >= LargeWriteState::kPrepared;
    const auto& schemas = is_prepared ? prepared_mutations : filter.upload_schemas;
    if (!schemas.contains(summary.id)) continue;
    for (uint32_t number = 0;
         number < summary.chunk_count && filter.selects_chunk(summary.id, number); ++number) {
      ASSIGN_OR_RETURN(const bool has_chunk,
                       ReadEngineRow(snapshot, MakeChunkKey(summary.id, number), chunk));
      if (!has_chunk) break;
      RETURN_IF_ERROR(write_record({.type = GroupRecordType::kLargeWriteChunk,
                                    .mutation_list = chunk,
                                    .large_write_id = summary.id,
                                    .schema_mutations = schemas.at(summary.id)}));
      LargeWrite& write = large_writes_[summary.id];
      write.chunk_count = number + 1;
      write.has_first_chunk = true;
      write.is_prepared = is_prepared;
      if (!is_prepared) write.AddChunkSummary(records.GetLastRecordSummary());
    }
  }
  return VisitKeyspace(
      snapshot, kPreparedKeyspace, [&](std::string_view key, std::string_view value) -> Status {
        ASSIGN_OR_RETURN(const PrepareRecord prepare, DecodePrepareRecord(value));
        if (!filter.selects_prepare(prepare.info)) return MakeOkStatus();
        rendered_gids_.insert(prepare.info.gid);
        std::string mutation_list;
        AppendMutation(mutation_list, {MutationType::kPut, key, value});
        return write_record(
            {GroupRecordType::kPrepare, prepare.info.gid, mutation_list, prepare.large_write_id});
      });
}

Result<bool> LogFormatter::AppendEntry(const LogEntry& entry, std::string& output) {
  records_.SetEntry(entry);
  RETURN_IF_ERROR(AbortInterruptedWrites(entry, output));
  bool is_complete = true;
  has_entry_key_change_ = false;
  RETURN_IF_ERROR(VisitRecords(entry, [&](const GroupRecord& record) {
    if (IsInternalRecord(record)) return MakeOkStatus();
    std::optional<LargeWrite> committed_write;
    if (record.large_write_id) {
      LargeWrite& write = large_writes_[*record.large_write_id];
      if (record.type == GroupRecordType::kLargeWriteChunk) {
        if (record.chunk_number < write.chunk_count) return MakeOkStatus();
        write.chunk_count = record.chunk_number + 1;
        write.has_first_chunk |= record.chunk_number == 0;
      } else if (record.type == GroupRecordType::kPrepare) {
        write.is_prepared = true;
      } else if (record.type != GroupRecordType::kLargeWriteSeal) {
        is_complete = !record.CommitsLargeWrite() || write.has_first_chunk || is_resumed_;
        if (record.CommitsLargeWrite()) committed_write = std::move(write);
        large_writes_.erase(*record.large_write_id);
      }
    }
    if (!rendered_gids_.empty() && rendered_gids_.erase(std::string(record.gid)) == 1 &&
        record.type == GroupRecordType::kPrepare) {
      return MakeOkStatus();
    }
    RETURN_IF_ERROR(records_.AppendRecord(record, output, /*is_incomplete=*/!is_complete));
    has_entry_key_change_ |=
        !records_.GetLastRecordSummary().changes.table_with_changed_key.empty();
    Status status = record.type == GroupRecordType::kLargeWriteChunk
                        ? CheckChunkDefinitions(entry.GetIndex(), *record.large_write_id)
                        : CheckCommittedDefinitions(entry.GetIndex(), committed_write);
    if (definition_status_.IsOk()) definition_status_ = std::move(status);
    return MakeOkStatus();
  }));
  // From here on the table history has every modifier, so the resume token stays short.
  if (entry.GetIndex() > finalized_index_) records_.EraseRedundantKeyModifiers();
  return is_complete;
}

Status LogFormatter::WriteEntry(const LogEntry& entry, OutputWriter write_output) {
  std::string lines;
  RETURN_IF_ERROR(AppendEntry(entry, lines).GetStatus());
  return write_output(lines);
}

Status LogFormatter::SkipEntry(const LogEntry& entry) {
  ASSIGN_OR_RETURN(const bool changes_catalog, ChangesCatalog(entry));
  if (!changes_catalog) return MakeOkStatus();
  std::string lines;
  RETURN_IF_ERROR(AppendEntry(entry, lines).GetStatus());
  definition_status_ = MakeOkStatus();
  return MakeOkStatus();
}

Status LogFormatter::CheckChunkDefinitions(LogIndex index, LargeWriteId id) {
  const RecordSummary& summary = records_.GetLastRecordSummary();
  large_writes_[id].AddChunkSummary(summary);
  // A snapshot has the definitions of a transaction that it has committed, so this one was aborted.
  if (!summary.has_unknown_rows || !snapshot_index_ ||
      (index <= *snapshot_index_ && !open_snapshot_writes_.contains(id)))
    return MakeOkStatus();
  return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                   "the chunk at index {} has rows without a table definition, as release 0.1.0 "
                   "logs them for a large transaction with DDL",
                   index)
      .WithHint("Continue with --resume after that transaction has ended.");
}

Status LogFormatter::CheckCommittedDefinitions(LogIndex index,
                                               const std::optional<LargeWrite>& write) const {
  const sql::DefinitionChanges& changes = records_.GetLastRecordSummary().changes;
  constexpr const char* kCopyHint = "Start a consumer from a new copy, with --follow --from-now.";
  if (rejects_dropped_keys_ && !changes.table_with_dropped_key.empty()) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "at index {}, the primary key of table {} was dropped without a rewrite, so "
                     "row_id identifies its rows from there on",
                     index, changes.table_with_dropped_key)
        .WithHint(kCopyHint);
  }
  std::string_view table_name = changes.table_with_changed_printed_key;
  // AppendEntry erases the printed modifiers after finalized_index_.
  if (table_name.empty() && (has_unknown_keys_ || index > finalized_index_))
    table_name = changes.table_with_changed_key;
  if (!table_name.empty() && index != accepted_key_change_index_) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "at index {}, an earlier release removed the scale or length of the primary "
                     "key of table {}, which changes the key text of its rows",
                     index, table_name)
        .WithHint(kCopyHint);
  }
  if (unknown_key_changes_.contains(index) && index != accepted_key_change_index_) {
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "at index {}, an earlier release may have removed the scale or length of the "
                     "primary key of table {}: no earlier definition is retained",
                     index, unknown_key_changes_.at(index))
        .WithHint(fmt::format(
            "{} If the key never had one, a dump without --follow prints this entry, and a stream "
            "can continue with --from-index {} --ignore-history.",
            kCopyHint, index + 1));
  }
  if (!write) return MakeOkStatus();
  const auto has_chunk_rows = [&](KeyspaceId keyspace) {
    return write->keyspaces.contains(keyspace);
  };
  if (!write->has_unknown_rows && std::ranges::none_of(changes.renamed_keyspaces, has_chunk_rows))
    return MakeOkStatus();
  return MakeError(
             StatusCode::kObjectNotInPrerequisiteState,
             "the chunks of the large transaction at index {} have the table and column names from "
             "before its DDL, because release 0.1.0 logged them without definitions",
             index)
      .WithHint(kCopyHint);
}

// A new epoch discards the chunks that no prepare holds, without a record.
Status LogFormatter::AbortInterruptedWrites(const LogEntry& entry, std::string& output) {
  for (auto write = large_writes_.begin();
       write != large_writes_.end() && write->first.epoch < entry.GetEpoch();) {
    if (write->second.is_prepared) {
      ++write;
      continue;
    }
    RETURN_IF_ERROR(records_.AppendRecord(
        {.type = GroupRecordType::kLargeWriteAbort, .large_write_id = write->first}, output));
    write = large_writes_.erase(write);
  }
  return MakeOkStatus();
}

}  // namespace tallydb
