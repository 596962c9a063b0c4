#pragma once

// What each side of a migration stores about it: a JSON comment on the migration's schema.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sql/subscription/source_tables.h"

namespace tallydb::cli {

// A cutover takes its source and its target through these pairs of states:
//
//   1. kActive,  kPassive
//   2. kStopped, kPassive
//   3. kStopped, kSynchronized
//   4. kPassive, kSynchronized   The commit point.
//   5. kPassive, kActive
//
// The source alone decides the outcome: kStopped can return to kActive, whatever the target has
// stored. So kSynchronized means kPassive unless the other side is in kPassive.
enum class MigrationState {
  kNone,          // No record.
  kActive,        // Writes are allowed.
  kStopped,       // The fence refuses writes, and the other side still follows this one.
  kPassive,       // The fence refuses writes.
  kSynchronized,  // As kPassive, and the side had every write of the other in its last kStopped.
  kFinished,      // The fence allows only deletes.
};

struct RecordedTable {
  std::string FormatName() const;

  std::string schema_name;
  std::string name;
  std::string row_filter;  // Empty for every row.
  // SideSchema::FormatVersion when both sides were last known to have equal rows, or empty.
  std::string version;
};

// The state that a fenced sequence gets when its side accepts writes.
struct SavedSequence {
  int64_t last_value = 0;
  bool is_called = false;
  bool is_cyclic = false;
  int64_t start_value = 0;
};

struct MigrationRecord {
  bool IsFenced() const { return state != MigrationState::kActive; }
  bool IsFollower() const {
    return state == MigrationState::kPassive || state == MigrationState::kSynchronized;
  }

  MigrationState state = MigrationState::kNone;
  // Random, and equal on both sides. Empty for release 0.4.0, which stored only the state.
  std::string id;
  std::string database_id;  // See MigrationSide::GetDatabaseId.
  std::string peer_database_id;
  bool is_origin = false;  // Whether this side was the source of `start`.
  // The target of a cutover increases it with its activation, and the source copies it afterwards.
  int cutover_count = 0;
  bool are_all_tables = false;
  // Whether the cleanup script has deleted the rows. The fence then refuses nothing.
  bool are_rows_deleted = false;
  // Whether `finish` has found each migrated row of this side on the other one.
  bool are_rows_verified = false;
  // The active side's log position after that check. Both sides store it, the active one first.
  std::string verified_lsn;
  // The oldest open transaction of an active PostgreSQL side after that check.
  std::string verified_transaction_id;
  // The active side's tables and partitions that the check has read. Each value has the names of
  // the table's ancestors, and then its own.
  std::map<sql::Oid, std::string> verified_tables;
  // The Unix time of this server until which the cleanup script relies on that check, or zero.
  int64_t cleanup_deadline = 0;
  // The active side's MigrationSide::FormatAddress at `finish`, which drops the subscription.
  std::string peer_address;
  std::vector<RecordedTable> tables;  // In the same order on both sides.
  // What this side's publication selects, as its server prints it. Empty until its creation.
  std::string publication;
  std::map<sql::Oid, SavedSequence> fenced_sequences;
  // The increment of each sequence before the two sides divided its values.
  std::map<sql::Oid, int64_t> divided_sequences;
  // These add the NOT VALID checks again that were dropped for the copy.
  std::vector<std::string> deferred_statements;
};

std::string EncodeMigrationRecord(const MigrationRecord& record);
// Returns nullopt if `comment` is not a record.
std::optional<MigrationRecord> DecodeMigrationRecord(std::string_view comment);

}  // namespace tallydb::cli
