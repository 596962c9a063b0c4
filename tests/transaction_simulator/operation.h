#pragma once

// The statements of the simulated clients, and what each does to a row.

#include <cstdint>
#include <optional>
#include <string>

#include "engine/keyspace.h"
#include "transaction/types.h"

namespace tallydb::transaction_simulator {

inline constexpr KeyspaceId kRowKeyspace = kFirstUserKeyspace;
// Each transaction that writes also writes its number here, which identifies its record in the log.
inline constexpr KeyspaceId kMarkerKeyspace{ToInteger(kFirstUserKeyspace) + 1};
inline constexpr size_t kMaximumRowCount = 8;
inline constexpr int kMaximumBalance = 30;  // CHECK (balance BETWEEN 0 AND 30)

struct Row {
  bool operator==(const Row&) const = default;

  int balance = 0;
  int flag = 0;
};
using OptionalRow = std::optional<Row>;

std::string MakeRowKey(size_t row_index);
size_t DecodeRowIndex(std::string_view key);
std::string EncodeRow(const OptionalRow& row);
Row DecodeRow(std::string_view value);

enum class Effect : uint8_t { kNone, kWritten, kError };

struct Operation {
  enum class Kind : uint8_t {
    kIncrement,  // Commutative.
    kUpdate,     // Computes the new row from the old one, which it returns.
    kInsert,
    kDelete,
    kLockedRead,
    kRead,
  };

  Effect Apply(OptionalRow& row) const;
  // Applies the operation. Returns whether that gives the recorded reply.
  bool Replay(OptionalRow& row) const;
  std::string ToString() const;

  Kind kind = Kind::kRead;
  size_t row_index = 0;
  int delta = 0;
  RowLockMode lock_mode = RowLockMode::kNoKeyUpdate;
  // For kIncrement: WHERE balance >= minimum_balance AND flag = tested_flag; SET flag =
  // assigned_flag.
  int minimum_balance = 0;
  std::optional<int> tested_flag;
  std::optional<int> assigned_flag;

  // The reply.
  Effect effect = Effect::kNone;
  OptionalRow observed_row;
  bool is_valid_until_commit = false;  // By a lock, a reservation or validation.
};

}  // namespace tallydb::transaction_simulator
