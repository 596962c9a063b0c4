#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "log/log_entry.h"
#include "server/change_stream/record_formatter.h"
#include "transaction/types.h"

namespace tallydb {

using OutputWriter = absl::FunctionRef<Status(std::string_view)>;

// Selects the parts of open transactions that can precede the first entry of a stream.
struct OpenTransactionFilter {
  std::function<bool(const PreparedTransactionInfo&)> selects_prepare;
  std::function<bool(LargeWriteId, uint32_t chunk_number)> selects_chunk;
  // Selects the chunks of these writes too if they are not prepared, and has their schema
  // mutations.
  std::map<LargeWriteId, std::string> upload_schemas;
};

Result<std::set<std::string>> ListOpenPrepareGids(const EngineSnapshot& snapshot);

// Renders consecutive log entries as one line per transaction; see docs/log-dump.md.
class LogFormatter {
 public:
  // The reader of a stream that `is_resumed` has the chunks before its first entry.
  LogFormatter(LogFormat format, bool is_resumed) : format_(format), is_resumed_(is_resumed) {}

  // Reads the table definitions at `first_index`. A resumed stream also learns of the large writes
  // that are still being logged. RowFormatter::LoadCatalog describes `logged_history`.
  Status LoadCatalog(const EngineSnapshot& snapshot, LogIndex first_index,
                     std::string_view logged_history = {});
  // Makes GetDefinitionStatus report unknown rows at their chunk instead of its commit, unless its
  // transaction has ended in `snapshot`, which is at `applied_index`.
  Status EnableChunkCheck(const EngineSnapshot& snapshot, LogIndex applied_index);
  // Makes the next epoch abort `id`, whose chunks precede the stream.
  void AddUnfinishedWrite(LargeWriteId id) { large_writes_.try_emplace(id); }
  // The state of the large writes of which the reader has lines.
  std::string EncodeState() const;
  // What GetDefinitionStatus needs to know of the chunks of those writes.
  std::string EncodeChunkState() const;
  // Adds the key modifiers to a result of EncodeChunkState. The result can be empty.
  std::string EncodeDefinitionState(std::string_view chunk_state) const;
  // Continues the stream that had these results of EncodeState and EncodeDefinitionState. Returns
  // false if one is malformed.
  bool RestoreState(std::string_view state, std::string_view definition_state);
  // For a reader that has lines of another stream, and so can have keys of any table.
  void MarkKeysUnknown() { has_unknown_keys_ = true; }
  bool HasUnknownKeys() const { return has_unknown_keys_; }
  // Adds the modifiers with which that other stream has printed keys.
  void AddKeyModifiers(sql::KeyModifiers modifiers);
  // The entry at `index` defines a key of `table_name` without a modifier, and no retained record
  // shows whether it had one before.
  void AddUnknownKeyChange(LogIndex index, std::string table_name);
  // GetDefinitionStatus ignores a change of the key text in the entry at `index`.
  void AcceptKeyChange(LogIndex index) { accepted_key_change_index_ = index; }
  // For a consumer with a copy of the tables: GetDefinitionStatus reports a primary key that is
  // dropped without a rewrite.
  void RejectDroppedKeys() { rejects_dropped_keys_ = true; }
  // No release before 0.3.0 has written an entry after `index`. Has no effect if `snapshot` has
  // prepared DDL, which can be from such a release and commit later.
  Status SetFinalizedIndex(const EngineSnapshot& snapshot, LogIndex index);
  // Renders the selected prepares of `snapshot`, and the selected chunks of its open writes.
  // AppendEntry does not repeat them.
  Status WriteOpenTransactions(const EngineSnapshot& snapshot, const OpenTransactionFilter& filter,
                               OutputWriter write_output);
  // Call in log order. Returns false if `entry` commits a large write whose first chunks the stream
  // lacks; its line says so.
  Result<bool> AppendEntry(const LogEntry& entry, std::string& output);
  // As AppendEntry, for a reader that accepts incomplete lines.
  Status WriteEntry(const LogEntry& entry, OutputWriter write_output);
  // For an entry between the index of LoadCatalog and the first line: applies its schema changes.
  Status SkipEntry(const LogEntry& entry);
  // The first error for an entry whose lines would corrupt a consumer's copy.
  const Status& GetDefinitionStatus() const { return definition_status_; }

 private:
  struct LargeWrite {
    uint32_t chunk_count = 0;  // The number of the next chunk to render.
    bool has_first_chunk = false;
    bool is_prepared = false;
    // has_unknown_rows and keyspaces describe the chunks without schema_mutations: their
    // transaction has no DDL, or release 0.1.0 logged them.
    bool has_unknown_rows = false;
    std::set<KeyspaceId> keyspaces;

    void AddChunkSummary(const RecordSummary& summary) {
      has_unknown_rows |= summary.has_unknown_rows;
      keyspaces.insert(summary.chunk_keyspaces.begin(), summary.chunk_keyspaces.end());
    }
  };

  bool RestoreDefinitionState(std::string_view state);
  // CheckChunkDefinitions and CheckCommittedDefinitions check the last rendered record.
  Status CheckChunkDefinitions(LogIndex index, LargeWriteId id);
  Status CheckCommittedDefinitions(LogIndex index, const std::optional<LargeWrite>& write) const;
  Status AbortInterruptedWrites(const LogEntry& entry, std::string& output);

  const LogFormat format_;
  bool is_resumed_;
  RecordFormatter records_{format_};
  std::map<LargeWriteId, LargeWrite> large_writes_;  // The open ones.
  std::set<std::string> rendered_gids_;              // By WriteOpenTransactions, and undecided.
  std::optional<LogIndex> snapshot_index_;           // Set by EnableChunkCheck.
  std::set<LargeWriteId> open_snapshot_writes_;      // Set by EnableChunkCheck.
  bool has_unknown_keys_ = false;
  bool rejects_dropped_keys_ = false;
  bool has_restored_empty_state_ = false;
  bool has_entry_key_change_ = false;                    // Concerns the last AppendEntry.
  std::map<LogIndex, std::string> unknown_key_changes_;  // The table names.
  LogIndex accepted_key_change_index_{};
  LogIndex finalized_index_{UINT64_MAX};
  Status definition_status_;
};

}  // namespace tallydb
