#include "bench/workload.h"

#include <algorithm>
#include <cmath>

namespace tallydb::bench {
namespace {

constexpr double kZipfExponent = 1.001;
constexpr int64_t kMaximumAmount = 100;
constexpr int64_t kMaximumTransferId = (int64_t{1} << 62) - 1;
constexpr int64_t kDeclinedAmount = 1000 * kInitialBalance;

constexpr Statement kDebit{
    "debit", "UPDATE {accounts} SET balance = balance - $1, version = version + 1 WHERE id = $2",
    Parameters::kAmountAndDebitAccount, "UPDATE 1"};
constexpr Statement kCredit{
    "credit", "UPDATE {accounts} SET balance = balance + $1, version = version + 1 WHERE id = $2",
    Parameters::kAmountAndCreditAccount, "UPDATE 1"};
constexpr Statement kCreditReturning{
    "credit_returning",
    "UPDATE {accounts} SET balance = balance + $1, version = version + 1 WHERE id = $2 "
    "RETURNING balance",
    Parameters::kAmountAndCreditAccount, "UPDATE 1"};
constexpr Statement kCreditUpsert{
    "credit_upsert",
    "INSERT INTO {accounts} (balance, id, version, owner) VALUES ($1, $2, 1, 'new merchant') "
    "ON CONFLICT (id) DO UPDATE SET balance = {accounts}.balance + excluded.balance, "
    "version = {accounts}.version + 1",
    Parameters::kAmountAndCreditAccount, "INSERT 0 1"};
constexpr Statement kInsert{
    "insert",
    "INSERT INTO {transfers} (id, debit_account, credit_account, amount, memo) "
    "VALUES ($1, $2, $3, $4, 'payment for order 000123456789')",
    Parameters::kLedgerRow, "INSERT 0 1"};
constexpr Statement kInsertIfAbsent{
    "insert_if_absent",
    "INSERT INTO {transfers} (id, debit_account, credit_account, amount, memo) "
    "VALUES ($1, $2, $3, $4, 'payment for order 000123456789') ON CONFLICT (id) DO NOTHING",
    Parameters::kLedgerRow, "INSERT 0 1"};
constexpr Statement kInsertWithBalance{
    "insert_with_balance",
    "INSERT INTO {transfers} (id, debit_account, credit_account, amount, memo) "
    "VALUES ($1, $2, $3, $4, 'merchant balance ' || $5)",
    Parameters::kLedgerRowWithBalance, "INSERT 0 1"};
constexpr Statement kLockDebitAccount{"lock_debit_account",
                                      "SELECT balance FROM {accounts} WHERE id = $1 FOR UPDATE",
                                      Parameters::kDebitAccount, "SELECT 1"};
constexpr Statement kLockCreditAccount{"lock_credit_account", kLockDebitAccount.sql,
                                       Parameters::kCreditAccount, "SELECT 1"};

constexpr Statement kPostTransfer{"post_transfer", "SELECT post_transfer($1, $2, $3, $4)",
                                  Parameters::kFunctionArguments, "SELECT 1"};
constexpr Statement kInsertRequest{
    "insert_request",
    "INSERT INTO {transfers} (idempotency_key, amount) VALUES ($1, $2) RETURNING id",
    Parameters::kRequestKeyAndAmount, "INSERT 0 1"};
constexpr Statement kLockDebitState{
    "lock_debit_state", "SELECT balance, version FROM {accounts} WHERE id = $1 FOR UPDATE",
    Parameters::kDebitAccount, "SELECT 1"};
constexpr Statement kLockCreditState{"lock_credit_state", kLockDebitState.sql,
                                     Parameters::kCreditAccount, "SELECT 1"};
constexpr Statement kSetDebitState{
    "set_debit_state",
    "UPDATE {accounts} SET balance = $3, version = $2, updated_at = now() WHERE id = $1",
    Parameters::kNewDebitState, "UPDATE 1"};
constexpr Statement kSetCreditState{"set_credit_state", kSetDebitState.sql,
                                    Parameters::kNewCreditState, "UPDATE 1"};
constexpr Statement kInsertPostings{
    "insert_postings",
    "INSERT INTO ledger_postings (transfer_id, amount, account_id, account_version, balance_after) "
    "VALUES ($1, -CAST($2 AS numeric), $3, $4, $5), ($1, $2, $6, $7, $8)",
    Parameters::kPostings, "INSERT 0 2"};

}  // namespace

constinit const Statement kBegin{"begin", "BEGIN", Parameters::kNone, "BEGIN"};
constinit const Statement kCommit{"commit", "COMMIT", Parameters::kNone, "COMMIT"};
constinit const Statement kReadBalance{"read_balance",
                                       "SELECT balance FROM {accounts} WHERE id = $1",
                                       Parameters::kDebitAccount, "SELECT 1"};
constinit const Statement kReadHistory{
    "read_history",
    "SELECT account_id, account_version, transfer_id, amount, balance_after, created_at "
    "FROM ledger_postings WHERE account_id = $1 ORDER BY created_at DESC LIMIT 20",
    Parameters::kDebitAccount, /*expected_tag=*/""};

const std::vector<Workload>& GetWorkloads() {
  static const std::vector<const Statement*> transfer = {&kDebit, &kInsert, &kCredit};
  static const std::vector<Workload> workloads = {
      {.name = "transfer", .statements = transfer},
      {.name = "transfer_returning",
       .statements = {&kDebit, &kCreditReturning, &kInsertWithBalance}},
      {.name = "transfer_uniform", .statements = transfer, .has_uniform_merchants = true},
      {.name = "transfer_pipelined", .statements = transfer, .is_pipelined = true},
      {.name = "transfer_two_phase", .statements = transfer, .mix = {.two_phase = 1}},
      {.name = "transfer_two_phase_hot",
       .statements = transfer,
       .has_hot_two_phase_merchants = true,
       .mix = {.two_phase = 1}},
      {.name = "transfer_credit_first", .statements = {&kCredit, &kDebit, &kInsert}},
      {.name = "mix",
       .statements = transfer,
       .mix = {.two_phase = 0.05, .decline = 0.01, .duplicate = 0.01, .wallet_read = 0.25}},
      {.name = "read_back", .statements = {&kDebit, &kReadBalance, &kInsert, &kCredit}},
      {.name = "for_update", .statements = {&kLockDebitAccount, &kDebit, &kInsert, &kCredit}},
      {.name = "for_update_both",
       .statements = {&kLockDebitAccount, &kLockCreditAccount, &kDebit, &kInsert, &kCredit}},
      {.name = "upsert",
       .statements = {&kInsertIfAbsent, &kDebit, &kCreditUpsert},
       .mix = {.duplicate = 0.05}},
      {.name = "typed_columns", .statements = transfer, .schema = &kTypedSchema},
      {.name = "deadlocks", .statements = transfer, .mix = {.between_merchants = 0.05}},
      {.name = "ledger_function",
       .statements = {&kPostTransfer},
       .is_autocommit = true,
       .schema = &kLedgerSchema},
      {.name = "ledger_interactive",
       .statements = {&kInsertRequest, &kLockDebitState, &kLockCreditState, &kSetDebitState,
                      &kSetCreditState, &kInsertPostings},
       .schema = &kLedgerSchema},
      {.name = "ledger_uuid",
       .statements = {&kPostTransfer},
       .is_autocommit = true,
       .schema = &kUuidLedgerSchema,
       .read_statement = &kReadHistory,
       .mix = {.wallet_read = 0.02}},
  };
  return workloads;
}

Result<const Workload*> FindWorkload(std::string_view name) {
  std::vector<std::string_view> names;
  for (const Workload& workload : GetWorkloads()) {
    if (workload.name == name) return &workload;
    names.push_back(workload.name);
  }
  return MakeError(StatusCode::kInvalidParameterValue,
                   "unknown workload \"{}\": expected one of {}", name, fmt::join(names, ", "));
}

TransferGenerator::TransferGenerator(const Workload& workload, int64_t account_count,
                                     int64_t merchant_count, uint64_t seed)
    : workload_(workload),
      account_count_(account_count),
      merchant_count_(merchant_count),
      engine_(seed) {
  double weight_sum = 0;
  for (int64_t rank = 1; rank <= merchant_count; ++rank) {
    cumulative_zipf_weights_.push_back(weight_sum += std::pow(rank, -kZipfExponent));
  }
}

Transfer TransferGenerator::DrawTransfer(int64_t committed_transfer_id) {
  Transfer transfer{.id = DrawUniform(1, kMaximumTransferId),
                    .debit_account = DrawWallet(),
                    .amount = DrawUniform(1, kMaximumAmount)};
  const Mix& mix = workload_.mix;
  double fraction = DrawFraction();
  const auto is_selected = [&](double probability) { return (fraction -= probability) < 0; };
  if (is_selected(mix.two_phase)) {
    transfer.kind = TransferKind::kTwoPhase;
  } else if (is_selected(mix.decline)) {
    transfer.kind = TransferKind::kDecline;
    transfer.amount = kDeclinedAmount;
  } else if (is_selected(mix.duplicate) && committed_transfer_id != 0) {
    transfer.kind = TransferKind::kDuplicate;
    transfer.id = committed_transfer_id;
  } else if (DrawBernoulli(mix.between_merchants)) {
    transfer.debit_account = DrawZipfMerchant();
  }
  const bool is_uniform =
      workload_.has_uniform_merchants ||
      (transfer.kind == TransferKind::kTwoPhase && !workload_.has_hot_two_phase_merchants);
  do {
    transfer.credit_account = is_uniform ? DrawUniform(1, merchant_count_) : DrawZipfMerchant();
  } while (transfer.credit_account == transfer.debit_account);
  return transfer;
}

double TransferGenerator::DrawIntervalSeconds(double rate_per_second) {
  return std::exponential_distribution<>(rate_per_second)(engine_);
}

int64_t TransferGenerator::DrawUniform(int64_t minimum, int64_t maximum) {
  return std::uniform_int_distribution<int64_t>(minimum, maximum)(engine_);
}

int64_t TransferGenerator::DrawZipfMerchant() {
  const double weight = DrawFraction() * cumulative_zipf_weights_.back();
  return std::ranges::lower_bound(cumulative_zipf_weights_, weight) -
         cumulative_zipf_weights_.begin() + 1;
}

}  // namespace tallydb::bench
