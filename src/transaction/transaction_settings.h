#pragma once

#include "base/setting_declaration.h"
#include "transaction/transaction_manager.h"

namespace tallydb {

// docs/configuration.md describes each setting.
struct TransactionSettings {
  int64_t max_transaction_size_mb = 2048;
  int64_t max_prepared_transactions = 100'000;
  int64_t outcome_retention_seconds = 7 * 24 * 3600;
  bool early_lock_release = true;
};

SettingDeclarations DeclareSettings(TransactionSettings& settings);
// The caller adds the temporary directory and the memory limits.
TransactionManagerOptions MakeTransactionOptions(const TransactionSettings& settings);

}  // namespace tallydb
