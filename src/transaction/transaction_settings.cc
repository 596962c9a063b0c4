#include "transaction/transaction_settings.h"

namespace tallydb {

SettingDeclarations DeclareSettings(TransactionSettings& settings) {
  return {
      SETTING(max_transaction_size_mb, IntegerField, 1, 65536),
      SETTING(max_prepared_transactions, IntegerField, 0),
      SETTING(outcome_retention_seconds, IntegerField, 1),
      SETTING(early_lock_release, BooleanField),
  };
}

TransactionManagerOptions MakeTransactionOptions(const TransactionSettings& settings) {
  TransactionManagerOptions options;
  options.maximum_transaction_size_bytes = ConvertMebibytes(settings.max_transaction_size_mb);
  options.maximum_prepared_transaction_count = settings.max_prepared_transactions;
  options.releases_locks_early = settings.early_lock_release;
  options.outcome_retention = std::chrono::seconds(settings.outcome_retention_seconds);
  return options;
}

}  // namespace tallydb
