#include "bench/worker.h"

namespace tallydb::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWorkerPollInterval = 10ms;
constexpr Duration kMaximumSleep = 200ms;  // Bounds the time to notice the end of the run.

}  // namespace

Worker::Worker(RunContext& context, TransferGenerator generator, int connection_count)
    : context_(context),
      generator_(std::move(generator)),
      clients_(connection_count),
      rate_per_second_(context.options.rate_per_second * connection_count /
                       context.options.connection_count),
      running_fiber_count_(connection_count + 1) {
  loop_.Post([this] {
    for (std::optional<TransferClient>& client : clients_) {
      StartFiber([this, &client] {
        Status status = RunConnection(client.emplace(context_));
        if (!status.IsOk()) context_.Abort(std::move(status));
        client.reset();
        --running_fiber_count_;
      });
    }
    StartFiber([this] { SuperviseConnections(); });
  });
}

void Worker::DrainStatistics(Statistics& total) {
  const std::lock_guard lock(statistics_mutex_);
  total.Merge(statistics_);
  statistics_ = {};
}

void Worker::RecordBacklog(MonotonicTime end_time, LatencyHistogram& ages) const {
  for (const MonotonicTime arrival_time : abandoned_arrival_times_) {
    if (arrival_time < end_time) ages.Record(end_time - arrival_time);
  }
  // The later arrivals were never drawn. They are spaced evenly, and recorded in batches.
  constexpr int64_t kBatchCount = 1000;
  const double seconds = ConvertToSeconds(end_time - last_arrival_time_.value_or(end_time));
  const auto arrival_count = static_cast<int64_t>(seconds * rate_per_second_);
  const int64_t batch_size = arrival_count / kBatchCount + 1;
  for (int64_t count = arrival_count; count > 0; count -= batch_size) {
    ages.Record(ConvertSecondsToDuration(static_cast<double>(count) / rate_per_second_),
                std::min(count, batch_size));
  }
}

Status Worker::RunConnection(TransferClient& client) {
  RETURN_IF_ERROR(client.EnsureConnected());
  ++connected_count_;
  while (!is_started_ && !context_.is_stopping) SleepFor(kWorkerPollInterval);

  int64_t committed_transfer_id = 0;
  while (!context_.is_stopping) {
    const MonotonicTime scheduled_time = WaitForArrival();
    const Transfer transfer = generator_.DrawTransfer(committed_transfer_id);
    ASSIGN_OR_RETURN(const TransferReport report, client.RunTransfer(transfer));
    RecordTransfer(transfer, report, scheduled_time);
    if (report.result == TransferResult::kCommitted) committed_transfer_id = transfer.id;

    if (!context_.is_stopping && generator_.DrawBernoulli(context_.workload.mix.wallet_read)) {
      const MonotonicTime start_time = GetSystemMonotonicTime();
      ASSIGN_OR_RETURN(const bool is_read, client.ReadWallet(generator_.DrawWallet()));
      const std::lock_guard lock(statistics_mutex_);
      if (is_read) statistics_.read_latency.Record(GetSystemMonotonicTime() - start_time);
    }
  }
  return MakeOkStatus();
}

MonotonicTime Worker::WaitForArrival() {
  MonotonicTime now = GetSystemMonotonicTime();
  if (rate_per_second_ == 0) return now;
  const MonotonicTime arrival_time =
      last_arrival_time_.value_or(now) +
      ConvertSecondsToDuration(generator_.DrawIntervalSeconds(rate_per_second_));
  last_arrival_time_ = arrival_time;
  for (; now < arrival_time && !context_.is_stopping; now = GetSystemMonotonicTime()) {
    SleepFor(std::min(arrival_time - now, kMaximumSleep));
  }
  return arrival_time;
}

void Worker::RecordTransfer(const Transfer& transfer, const TransferReport& report,
                            MonotonicTime scheduled_time) {
  const std::lock_guard lock(statistics_mutex_);
  statistics_.retry_count += std::max(report.attempt_count - 1, 0);
  statistics_.unknown_outcome_count += report.unknown_outcome_count;
  statistics_.decline_count += report.result == TransferResult::kDeclined;
  statistics_.duplicate_count += report.result == TransferResult::kDuplicate;
  if (report.result == TransferResult::kAbandoned)
    abandoned_arrival_times_.push_back(scheduled_time);
  if (report.result != TransferResult::kCommitted) return;
  const MonotonicTime now = GetSystemMonotonicTime();
  statistics_.commit_latency.Record(now - scheduled_time);
  statistics_.committed_amount += transfer.amount;
  context_.RecordCommitTime(now);
}

void Worker::SuperviseConnections() {
  while (running_fiber_count_ > 1) {
    for (std::optional<TransferClient>& client : clients_) {
      if (client) client->InterruptIfObsolete();
    }
    SleepFor(kWorkerPollInterval);
  }
  --running_fiber_count_;
}

}  // namespace tallydb::bench
