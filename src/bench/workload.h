#pragma once

#include <cstdint>
#include <random>
#include <string_view>
#include <vector>

#include "bench/schema.h"

namespace tallydb::bench {

// The parameter list of a statement.
enum class Parameters {
  kNone,
  kDebitAccount,
  kCreditAccount,
  kAmountAndDebitAccount,
  kAmountAndCreditAccount,
  kLedgerRow,
  kLedgerRowWithBalance,  // Adds the balance that the previous statement returned.
  kFunctionArguments,
  // The statements of ledger_interactive, which use the rows of its first three.
  kRequestKeyAndAmount,
  kNewDebitState,
  kNewCreditState,
  kPostings,
};

struct Statement {
  std::string_view name;
  std::string_view sql;  // For Schema::ExpandSql.
  Parameters parameters;
  std::string_view expected_tag;
};

extern const Statement kBegin;
extern const Statement kCommit;
extern const Statement kReadBalance;
extern const Statement kReadHistory;

// The probabilities of the cases that differ from an ordinary transfer.
struct Mix {
  double two_phase = 0;
  double decline = 0;
  double duplicate = 0;
  double between_merchants = 0;  // Locks two busy accounts in random order.
  double wallet_read = 0;        // Of Workload::read_statement, in addition to the transfer.
};

// Each committed transfer adds one ledger row and increments the versions of two accounts.
struct Workload {
  std::string_view name;
  std::vector<const Statement*> statements;  // Between BEGIN and COMMIT.
  bool has_uniform_merchants = false;        // Otherwise they are Zipf-distributed.
  bool has_hot_two_phase_merchants = false;  // Otherwise those are always uniform.
  bool is_pipelined = false;
  bool is_autocommit = false;  // One statement, without BEGIN and COMMIT.
  const Schema* schema = &kWalletSchema;
  const Statement* read_statement = &kReadBalance;
  Mix mix;
};

const std::vector<Workload>& GetWorkloads();
Result<const Workload*> FindWorkload(std::string_view name);

enum class TransferKind {
  kOrdinary,
  kTwoPhase,
  kDecline,    // The amount exceeds the balance.
  kDuplicate,  // The id belongs to a committed transfer.
};

struct Transfer {
  TransferKind kind = TransferKind::kOrdinary;
  int64_t id = 0;
  int64_t debit_account = 0;
  int64_t credit_account = 0;
  int64_t amount = 0;
};

// Draws from the distributions of the scripts in workloads/. Not thread-safe.
class TransferGenerator {
 public:
  // Requires 1 <= merchant_count < account_count, and two merchants for Mix::between_merchants.
  TransferGenerator(const Workload& workload, int64_t account_count, int64_t merchant_count,
                    uint64_t seed);

  // A duplicate repeats `committed_transfer_id`; 0 means that there is none yet.
  Transfer DrawTransfer(int64_t committed_transfer_id);
  int64_t DrawWallet() { return DrawUniform(merchant_count_ + 1, account_count_); }
  bool DrawBernoulli(double probability) { return probability > 0 && DrawFraction() < probability; }
  // Returns the time between two arrivals of a Poisson process.
  double DrawIntervalSeconds(double rate_per_second);

 private:
  double DrawFraction() { return std::uniform_real_distribution<>()(engine_); }
  int64_t DrawUniform(int64_t minimum, int64_t maximum);
  int64_t DrawZipfMerchant();

  const Workload& workload_;
  const int64_t account_count_;
  const int64_t merchant_count_;
  std::mt19937_64 engine_;
  std::vector<double> cumulative_zipf_weights_;
};

}  // namespace tallydb::bench
