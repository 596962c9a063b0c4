#include "bench/workload.h"

#include <gtest/gtest.h>

#include <map>

namespace tallydb::bench {
namespace {

constexpr int kSampleCount = 200'000;

TEST(TransferGeneratorTest, GivesTheBusiestMerchantItsZipfShare) {
  TransferGenerator generator(**FindWorkload("transfer"), 10'000'000, 100'000, /*seed=*/1);
  double busiest_count = 0;
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const Transfer transfer = generator.DrawTransfer(/*committed_transfer_id=*/0);
    ASSERT_GT(transfer.debit_account, 100'000);
    ASSERT_LE(transfer.credit_account, 100'000);
    busiest_count += transfer.credit_account == 1;
  }
  EXPECT_NEAR(busiest_count / kSampleCount, 0.083, 0.003);
}

TEST(TransferGeneratorTest, DrawsTheSharesOfTheMix) {
  TransferGenerator generator(**FindWorkload("mix"), 1000, 10, /*seed=*/1);
  std::map<TransferKind, double> shares;
  for (int sample = 0; sample < kSampleCount; ++sample) {
    shares[generator.DrawTransfer(/*committed_transfer_id=*/7).kind] += 1.0 / kSampleCount;
  }
  EXPECT_NEAR(shares[TransferKind::kTwoPhase], 0.05, 0.002);
  EXPECT_NEAR(shares[TransferKind::kDecline], 0.01, 0.001);
  EXPECT_NEAR(shares[TransferKind::kDuplicate], 0.01, 0.001);
}

}  // namespace
}  // namespace tallydb::bench
