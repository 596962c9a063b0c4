#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"

namespace tallydb {

enum class IsolationLevel : uint8_t { kReadCommitted, kRepeatableRead, kSerializable };

// The modes and conflicts of PostgreSQL's row locks, weakest first.
enum class RowLockMode : uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate };

// The modes and conflicts of PostgreSQL's table locks, weakest first.
enum class TableLockMode : uint8_t {
  kAccessShare,
  kRowShare,
  kRowExclusive,
  kShareUpdateExclusive,
  kShare,
  kShareRowExclusive,
  kExclusive,
  kAccessExclusive,
};

enum class WaitPolicy : uint8_t { kWait, kNoWait, kSkipLocked };

// A point in the order in which rows leave their keys; see RemovalHistory. The default `sequence`
// follows every removal of the log entry.
struct RemovalPosition {
  // Returns the last log entry that has no removal after this position.
  LogIndex GetCompleteIndex() const {
    return sequence == UINT64_MAX ? index : LogIndex{ToInteger(index) - 1};
  }
  auto operator<=>(const RemovalPosition&) const = default;

  LogIndex index{};
  uint64_t sequence = UINT64_MAX;
};

struct StatementOptions {
  Duration lock_timeout{};  // Zero is unlimited.
  MonotonicTime deadline = kNoDeadline;
};

// Identifies a connection in lock reports (pg_backend_pid); never 0.
using ConnectionId = uint32_t;

inline constexpr size_t kMaximumGidSizeBytes = 199;
inline constexpr size_t kMaximumKeySizeBytes = 16 << 10;

enum class Decision : uint8_t { kCommit = 1, kRollback = 2 };

struct PreparedTransactionInfo {
  std::string gid;
  std::string owner;
  std::string database;
  WallTime prepared_at;
  uint64_t transaction_id = 0;
};

struct OutcomeInfo {
  std::string gid;
  Decision decision = Decision::kCommit;
  WallTime decided_at;
  std::chrono::milliseconds uptime{};  // The GroupUptime at the decision.
  // Empty if every role shares the outcome: that of an administrator's rollback of an unknown gid,
  // or one from before format version 2.
  std::string owner;
  bool is_indexed = false;  // It has a row in kOutcomeExpiryKeyspace.
};

// The holder of a lock: a connection or, if connection_id is 0, the prepared transaction `gid`.
struct LockHolderInfo {
  ConnectionId connection_id = 0;
  std::string gid;
};

struct LockWaitInfo {
  ConnectionId connection_id = 0;
  // Empty for a table lock.
  std::string key;
  // The argument of LockTable, for a table lock.
  uint32_t table_id = 0;
  Duration wait_duration{};
  std::vector<LockHolderInfo> blockers;
};

// A table or advisory lock that is held, or a lock of any kind that is awaited.
struct LockInfo {
  LockHolderInfo holder;
  uint32_t table_id = 0;
  std::string key;  // Of a row, or the name of an advisory lock. Empty for a table lock.
  bool is_advisory = false;
  TableLockMode mode = TableLockMode::kExclusive;  // kShare or kExclusive if `key` is set.
  bool is_granted = true;
  Duration wait_duration{};
};

// The completed waits for one lock, or for all row locks of one keyspace.
struct LockContentionInfo {
  std::string key;  // Only the prefix for a whole keyspace; empty for a table lock.
  uint32_t table_id = 0;
  uint64_t wait_count = 0;
  Duration wait_duration{};
};

}  // namespace tallydb
