#pragma once

// The rows that store external two-phase transactions. README.md gives their formats.

#include <optional>
#include <string>
#include <vector>

#include "commit/commit_service.h"
#include "transaction/isolation/serializable_validator.h"
#include "transaction/locks/lock_owner.h"
#include "transaction/locks/row_table.h"

namespace tallydb {

// Prepare records are keyed by a small reused number instead of the gid. Listing them at promotion
// then passes over a bounded number of deleted keys, however many transactions were decided.
using PrepareSlot = uint32_t;

struct PrepareRecord {
  GroupFormat format = GroupFormat::kVersion1;  // Also the version of the encoding.
  PreparedTransactionInfo info;
  std::string mutation_list;
  std::optional<LargeWriteId> large_write_id;
  std::vector<HeldTableLock> table_locks;
  std::vector<ExportedRowLock> row_locks;
  // The rows of kPreparedLocksKeyspace that hold the compact locks.
  uint32_t lock_row_count = 0;
  std::optional<ReadWriteSet> read_write_set;
  RemovalList removals;                                           // Since version 2.
  std::vector<std::pair<std::string, Reservation>> reservations;  // By key. Since version 2.
  std::string change_list;  // As in TransactionRecord. Since version 4.
};

std::string MakePrepareKey(PrepareSlot slot);
std::string MakeLockRowKey(PrepareSlot slot, uint32_t row_index);
// Accepts both kinds of key.
Result<PrepareSlot> DecodePrepareSlot(std::string_view key);

// The outcome under this key is a rollback of an unknown gid, which only `role` sees. Otherwise one
// role could make the future prepares of another fail. It directly follows the key of the gid.
std::string MakeRoleOutcomeKey(std::string_view gid, std::string_view role);

// The key in kOutcomeExpiryKeyspace that is written and deleted with `outcome_key`, and the
// reverse.
std::string MakeOutcomeExpiryKey(std::string_view outcome_key, std::chrono::milliseconds uptime);
std::string MakeExpiringOutcomeKey(std::string_view expiry_key);

std::string EncodePrepareRecord(const PrepareRecord& record);
Result<PrepareRecord> DecodePrepareRecord(std::string_view value);

std::string EncodeOutcomeValue(Decision decision, WallTime decided_at,
                               std::optional<std::chrono::milliseconds> uptime,
                               std::string_view owner = {}, bool is_indexed = false);
Result<OutcomeInfo> DecodeOutcomeRow(std::string_view key, std::string_view value);

}  // namespace tallydb
