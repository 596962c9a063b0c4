#include "cli/migration_record.h"

#include <nlohmann/json.hpp>

namespace tallydb::cli {

NLOHMANN_JSON_SERIALIZE_ENUM(MigrationState, {{MigrationState::kNone, nullptr},
                                              {MigrationState::kActive, "active"},
                                              {MigrationState::kStopped, "stopped"},
                                              {MigrationState::kPassive, "passive"},
                                              {MigrationState::kSynchronized, "synchronized"},
                                              {MigrationState::kFinished, "finished"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecordedTable, schema_name, name, row_filter, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SavedSequence, last_value, is_called, is_cyclic, start_value)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MigrationRecord, state, id, database_id, peer_database_id,
                                   is_origin, are_all_tables, are_rows_deleted, tables, publication,
                                   fenced_sequences, divided_sequences, cutover_count,
                                   deferred_statements, are_rows_verified, verified_lsn,
                                   verified_transaction_id, verified_tables, cleanup_deadline,
                                   peer_address)

std::string RecordedTable::FormatName() const {
  return sql::QuoteRemoteName(schema_name) + '.' + sql::QuoteRemoteName(name);
}

std::string EncodeMigrationRecord(const MigrationRecord& record) {
  return nlohmann::json(record).dump();
}

std::optional<MigrationRecord> DecodeMigrationRecord(std::string_view comment) {
  MigrationRecord record{.state = nlohmann::json(comment).get<MigrationState>()};
  try {
    if (record.state == MigrationState::kNone) nlohmann::json::parse(comment).get_to(record);
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
  return record.state == MigrationState::kNone ? std::nullopt : std::optional(record);
}

}  // namespace tallydb::cli
