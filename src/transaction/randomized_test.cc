#include <random>
#include <thread>

#include "transaction/escrow/statement_reservations.h"
#include "transaction/testing/text_column_codec.h"
#include "transaction/testing/transaction_fixture.h"

namespace tallydb {
namespace {

// Every threshold is small, so that short transactions spill, compact their locks and use chunks.
class RandomizedTest : public TransactionFixture, public ::testing::WithParamInterface<uint32_t> {
 protected:
  RandomizedTest()
      : TransactionFixture({.row_cache_size_bytes = GetParam() % 2 == 0 ? 0U : 1U << 20,
                            .spill_threshold_bytes = 8000,
                            .large_write_threshold_bytes = 2000,
                            .compact_lock_threshold = 24}) {}
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomizedTest, ::testing::Range(0U, 4U));

TEST_P(RandomizedTest, WritesSavepointsAndScansMatchModel) {
  std::mt19937 random(GetParam());
  Rows committed_rows;
  for (int round = 0; round < 40; ++round) {
    const auto transaction = Begin();
    Rows rows = committed_rows;
    std::vector<std::pair<Savepoint, Rows>> savepoints;
    for (uint32_t step_count = random() % 400; step_count > 0; --step_count) {
      const std::string name = std::to_string(random() % 150);
      const std::string expected_value = rows.contains(name) ? rows[name] : "absent";
      const uint32_t action = random() % 100;
      if (action < 70) {
        const std::string value =
            action < 15 ? "absent" : std::string(random() % 200, 'a' + random() % 26);
        ASSERT_OK(WriteRow(*transaction, name, value));
        rows[name] = value;
        if (value == "absent") rows.erase(name);
      } else if (action < 92) {
        ASSERT_EQ(ReadRow(*transaction, name), expected_value);
        ASSERT_EQ(LockRow(*transaction, name, {RowLockMode::kKeyShare}), expected_value);
        ASSERT_TRUE(expected_value == "absent" || IsLocked(name, RowLockMode::kUpdate));
        ASSERT_EQ(LockRow(*transaction, name), expected_value);
      } else if (action < 95) {
        ASSERT_EQ(ScanRows(*transaction, static_cast<ScanDirection>(random() % 2)), rows);
      } else if (action < 98) {
        savepoints.emplace_back(GetValueOrAbort(transaction->GetTransaction().CreateSavepoint()),
                                rows);
      } else if (!savepoints.empty()) {
        savepoints.resize(1 + random() % savepoints.size());
        transaction->GetTransaction().RollbackToSavepoint(savepoints.back().first);
        rows = savepoints.back().second;
      }
    }
    const bool is_commit = random() % 4 != 0;
    if (random() % 2 == 0) {
      const std::string gid = std::to_string(round);
      ASSERT_OK(transaction->Prepare(gid));
      if (random() % 2 == 0) database_.ChangeRole(NodeRole::kPrimary);
      ASSERT_OK(Connect()->DecidePrepared(
          {gid, is_commit ? Decision::kCommit : Decision::kRollback, "user"}));
    } else if (is_commit) {
      ASSERT_OK(transaction->Commit());
    }
    if (is_commit) committed_rows = rows;
    ASSERT_EQ(ScanRows(*Begin()), committed_rows);
    ASSERT_EQ(GetService().GetStagedWriteCount(), 0);
  }
}

Status AddToBalance(TestConnection& transaction, const std::string& key, int amount,
                    bool can_reserve) {
  RETURN_IF_ERROR(transaction.Begin({}));
  std::string value;
  if (can_reserve) {
    ReservationRequest request;
    AddIncrement(request, /*column_index=*/0, amount);
    ASSIGN_OR_RETURN(
        const ReserveOutcome outcome,
        ReserveRow(transaction, {key, transaction.GetReader().GetNewestKnownPosition(), &request},
                   value, [] { return true; }));
    if (outcome == ReserveOutcome::kReserved) return {};
  }
  RETURN_IF_ERROR(transaction.GetRowLocker().LockRow(key, {}, value).GetStatus());
  return transaction.Put(key, std::to_string(std::stoi(value) + amount));
}

TEST_P(RandomizedTest, ConcurrentTransfersConserveEveryBalance) {
  constexpr int kAccountCount = 30;
  const TextColumnCodec codec;
  database_.GetManager().SetColumnCodec(codec);
  Rows rows;
  for (int account = 0; account < kAccountCount; ++account) rows[std::to_string(account)] = "0";
  CommitRows(rows);
  std::array<std::atomic<int>, kAccountCount> expected_balances{};

  const auto run_client = [&](uint32_t seed) {
    std::mt19937 random(seed);
    const auto transaction = Connect();
    for (int round = 0; round < 250; ++round) {
      const auto level = static_cast<IsolationLevel>(random() % 8 == 0 ? 1 + random() % 2 : 0);
      std::array<uint64_t, 2> accounts = {1 + random() % (kAccountCount - 1), 0};
      if (random() % 50 == 0) std::swap(accounts[0], accounts[1]);
      const std::string gid = fmt::format("{}-{}", seed, round);
      const Status status = [&]() -> Status {
        RETURN_IF_ERROR(transaction->BeginTransaction(level));
        if (std::string value; random() % 3 == 0) {
          RETURN_IF_ERROR(transaction->Begin({}));
          RETURN_IF_ERROR(transaction->GetRowLocker()
                              .LockRow(MakeRowKey(std::to_string(accounts[1])),
                                       {.mode = RowLockMode::kKeyShare}, value)
                              .GetStatus());
        }
        for (const int amount : {-1, 1}) {
          RETURN_IF_ERROR(AddToBalance(*transaction,
                                       MakeRowKey(std::to_string(accounts[amount > 0])), amount,
                                       random() % 10 != 0));
          SleepFor(std::chrono::microseconds(random() % 50));
        }
        if (random() % 20 != 0) return transaction->Commit();
        RETURN_IF_ERROR(transaction->Prepare(gid));
        return transaction->DecidePrepared({gid, Decision::kCommit, "user"}).GetStatus();
      }();
      transaction->Rollback();
      if (status.IsOk()) {
        --expected_balances[accounts[0]];
        ++expected_balances[accounts[1]];
      } else {
        EXPECT_EQ(FormatSqlState(status.GetCode()).substr(0, 2), "40") << status.ToString();
      }
    }
  };
  std::atomic<bool> is_running = true;
  std::thread publisher([&] {
    while (is_running) {
      GetService().SetPaused(true);
      SleepFor(std::chrono::microseconds(100));
      GetService().SetPaused(false);
      const auto reader = Begin(IsolationLevel::kRepeatableRead);
      int total = 0;
      for (const auto& [name, value] : rows) total += std::stoi(ReadRow(*reader, name));
      EXPECT_EQ(total, 0);
    }
  });
  std::vector<std::jthread> clients;
  for (uint32_t client = 0; client < 12; ++client)
    clients.emplace_back(run_client, GetParam() * 100 + client);
  clients.clear();
  is_running = false;
  publisher.join();

  for (int account = 0; account < kAccountCount; ++account) {
    rows[std::to_string(account)] = std::to_string(expected_balances[account]);
  }
  EXPECT_EQ(ScanRows(*Begin()), rows);
  EXPECT_GT(database_.GetManager().GetStatistics().reservation_count, 0);
}

}  // namespace
}  // namespace tallydb
