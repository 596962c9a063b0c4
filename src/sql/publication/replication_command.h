#pragma once

#include <map>
#include <optional>

#include "sql/publication/pgoutput_encoder.h"

namespace tallydb::sql {

// A command of PostgreSQL's replication protocol.
struct ReplicationCommand {
  enum class Kind : uint8_t { kIdentifySystem, kCreateSlot, kDropSlot, kStartReplication };
  enum class SnapshotAction : uint8_t { kExport, kUse, kNothing };

  Kind kind = Kind::kIdentifySystem;
  std::string slot_name;
  std::string plugin_name;
  SnapshotAction snapshot_action = SnapshotAction::kExport;
  bool is_temporary = false;
  bool should_wait = false;
  Lsn start_lsn = 0;
  PgoutputOptions options;
};

// Returns nullopt if `text` is SQL.
Result<std::optional<ReplicationCommand>> ParseReplicationCommand(std::string_view text);

}  // namespace tallydb::sql
