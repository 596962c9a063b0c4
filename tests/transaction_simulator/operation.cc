#include "operation.h"

#include <fmt/format.h>

namespace tallydb::transaction_simulator {

std::string MakeRowKey(size_t row_index) {
  return MakeKey(kRowKeyspace, std::to_string(row_index));
}
size_t DecodeRowIndex(std::string_view key) {
  return std::stoul(std::string(key.substr(kKeyspacePrefixSizeBytes)));
}

std::string EncodeRow(const OptionalRow& row) {
  return row ? fmt::format("{} {}", row->balance, row->flag) : "absent";
}

Row DecodeRow(std::string_view value) {
  return {std::stoi(std::string(value)), std::stoi(std::string(value.substr(value.find(' '))))};
}

Effect Operation::Apply(OptionalRow& row) const {
  if (kind == Kind::kInsert) {
    if (row) return Effect::kError;
    row = Row{kMaximumBalance / 2 + delta};
    return Effect::kWritten;
  }
  if (!row || kind >= Kind::kLockedRead) return Effect::kNone;
  if (kind == Kind::kDelete) {
    row.reset();
  } else if (kind == Kind::kUpdate) {
    row->balance = (row->balance * 3 + delta + kMaximumBalance) % (kMaximumBalance + 1);
  } else {
    if (row->balance < minimum_balance || tested_flag.value_or(row->flag) != row->flag)
      return Effect::kNone;
    const int balance = row->balance + delta;
    if (balance < 0 || balance > kMaximumBalance) return Effect::kError;
    row = Row{balance, assigned_flag.value_or(row->flag)};
  }
  return Effect::kWritten;
}

bool Operation::Replay(OptionalRow& row) const {
  const bool returns_row =
      kind != Kind::kIncrement && kind != Kind::kInsert && lock_mode != RowLockMode::kKeyShare;
  const bool has_same_row =
      returns_row ? row == observed_row : row.has_value() == observed_row.has_value();
  return Apply(row) == effect && has_same_row;
}

std::string Operation::ToString() const {
  constexpr std::string_view kNames[] = {"increment", "update",      "insert",
                                         "delete",    "locked read", "read"};
  return fmt::format(
      "{} of row {} (delta={}, mode={}, minimum={}, tested={}, assigned={}): effect {} on [{}]",
      kNames[ToInteger(kind)], row_index, delta, ToInteger(lock_mode), minimum_balance,
      tested_flag.value_or(-1), assigned_flag.value_or(-1), ToInteger(effect),
      EncodeRow(observed_row));
}

}  // namespace tallydb::transaction_simulator
