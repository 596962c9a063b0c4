#pragma once

// The rows of a consistent ledger, in the server's encodings, as a function of the transfer number.

#include <rocksdb/status.h>

#include <cmath>

#include "sql/executor/index_builds/table_verification.h"
#include "sql/executor/table_layout.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {

inline void CheckStatus(const Status& status) { CHECK(status.IsOk(), "{}", status.ToString()); }
inline void CheckStatus(const rocksdb::Status& status) {
  CHECK(status.ok(), "{}", status.ToString());
}

template <typename T>
T GetCheckedValue(Result<T> result) {
  CheckStatus(result.GetStatus());
  return *std::move(result);
}

// Each `stream`, from 0 to 15, is an independent sequence.
inline uint64_t ComputeRandomNumber(uint64_t number, uint64_t stream) {
  uint64_t hash = (number * 16 + stream + 1) * 0x9e3779b97f4a7c15;
  hash = (hash ^ hash >> 30) * 0xbf58476d1ce4e5b9;
  hash = (hash ^ hash >> 27) * 0x94d049bb133111eb;
  return hash ^ hash >> 31;
}

struct AccountState {
  int32_t id = 0;
  int32_t version = 0;
  int32_t balance_change = 0;
};
using Transfer = std::array<AccountState, 2>;  // The debit and the credit account afterwards.

inline int32_t GetTransferAmount(int64_t number) {
  return static_cast<int32_t>(ComputeRandomNumber(number, 0) % 100 + 1);
}

inline std::vector<AccountState> MakeAccounts(size_t account_count) {
  std::vector<AccountState> accounts(account_count);
  for (int32_t id = 0; AccountState & account : accounts) account.id = ++id;
  return accounts;
}

// The first 1% of the accounts are merchants, with Zipf-distributed credits.
inline Transfer ApplyTransfer(int64_t number, std::vector<AccountState>& accounts) {
  const size_t merchant_count = accounts.size() / 100;
  const double exponent = static_cast<double>(ComputeRandomNumber(number, 2) >> 11) * 0x1p-53;
  AccountState& credit = accounts[static_cast<size_t>(std::pow(merchant_count, exponent)) - 1];
  AccountState& debit = accounts[merchant_count + ComputeRandomNumber(number, 1) %
                                                      (accounts.size() - merchant_count)];
  ++debit.version;
  ++credit.version;
  debit.balance_change -= GetTransferAmount(number);
  credit.balance_change += GetTransferAmount(number);
  return {debit, credit};
}

// The tables of workloads/ledger_uuid.sql or, without postings, of workloads/schema.sql.
struct LedgerTables {
  explicit LedgerTables(const Catalog& catalog)
      : postings(catalog.FindRelation(kPublicSchemaOid, "ledger_postings").table),
        accounts(catalog.FindRelation(kPublicSchemaOid, postings ? "ledger_accounts" : "accounts")
                     .table),
        transfers(
            catalog.FindRelation(kPublicSchemaOid, postings ? "ledger_transfers" : "transfers")
                .table) {
    CHECK(accounts != nullptr && transfers != nullptr, "the tables of the ledger are missing");
  }

  const Table* postings;
  const Table* accounts;
  const Table* transfers;
};

class LedgerRowEncoder {
 public:
  explicit LedgerRowEncoder(const LedgerTables& tables, int64_t transfer_interval_us = 100)
      : tables_(tables), transfer_interval_us_(transfer_interval_us) {}

  void SetAccount(int64_t number, const AccountState& account) {
    const int64_t balance = kInitialBalance + account.balance_change;
    if (tables_.postings) {
      row_ = {Value::MakeInt8(account.id), Value::MakeText("USD"), Value::MakeNumeric(balance, 2),
              Value::MakeInt8(account.version), MakeTimestamp(number)};
      return;
    }
    text_ = fmt::format("account-{:016x}{:016x}", ComputeRandomNumber(account.id, 7),
                        ComputeRandomNumber(account.id, 8));
    row_ = {Value::MakeInt8(account.id), Value::MakeInt8(balance), Value::MakeInt8(account.version),
            Value::MakeText(text_)};
  }

  void SetTransfer(int64_t number, const Transfer& transfer) {
    if (tables_.postings) {
      row_ = {MakeUuid(id_, number, 3), MakeUuid(request_key_, number, 5),
              Value::MakeNumeric(GetTransferAmount(number), 2), MakeTimestamp(number)};
      return;
    }
    row_ = {Value::MakeInt8(static_cast<int64_t>(ComputeRandomNumber(number, 3) >> 2)),
            Value::MakeInt8(transfer[0].id),
            Value::MakeInt8(transfer[1].id),
            Value::MakeInt8(GetTransferAmount(number)),
            Value::MakeText("payment for order 000123456789"),
            MakeTimestamp(number)};
  }

  void SetPosting(int64_t number, const Transfer& transfer, bool is_credit) {
    const AccountState& account = transfer[is_credit ? 1 : 0];
    row_ = {
        Value::MakeInt8(account.id),
        Value::MakeInt8(account.version),
        MakeUuid(id_, number, 3),
        Value::MakeNumeric(is_credit ? GetTransferAmount(number) : -GetTransferAmount(number), 2),
        Value::MakeNumeric(kInitialBalance + account.balance_change, 2),
        MakeTimestamp(number)};
  }

  IndexEntry& EncodeEntry(const Table& table, const Index& index) {
    EncodeIndexColumns(*table.primary_key, row_, key_);
    if (index.keyspace == table.keyspace) {
      entry_.key = key_;
      entry_.value.clear();
      AppendRow(entry_.value, row_);
    } else {
      EncodeIndexEntry(index, row_, key_, entry_);
    }
    return entry_;
  }

 private:
  using Uuid = std::array<uint64_t, 2>;
  static constexpr int64_t kInitialBalance = 1'000'000'000;
  static constexpr int64_t kFirstTimestampMicroseconds = 800'000'000'000'000;

  static Value MakeUuid(Uuid& buffer, int64_t number, uint64_t stream) {
    buffer = {ComputeRandomNumber(number, stream), ComputeRandomNumber(number, stream + 1)};
    return Value::MakeBytes(TypeId::kUuid,
                            {reinterpret_cast<const char*>(buffer.data()), sizeof(buffer)});
  }
  Value MakeTimestamp(int64_t number) const {
    const auto jitter_us =
        static_cast<int64_t>(ComputeRandomNumber(number, 9) % transfer_interval_us_);
    return Value::MakeInteger(TypeId::kTimestampTz, kFirstTimestampMicroseconds +
                                                        number * transfer_interval_us_ + jitter_us);
  }

  const LedgerTables& tables_;
  const int64_t transfer_interval_us_;
  std::vector<Value> row_;
  Uuid id_{};
  Uuid request_key_{};
  std::string text_;
  std::string key_;
  IndexEntry entry_;
};

}  // namespace tallydb::sql
