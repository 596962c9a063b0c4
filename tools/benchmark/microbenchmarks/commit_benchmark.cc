// Measures the commit pipeline alone: a replica group in one process, with RocksDB, real files and
// TLS on loopback. The records have the keys and sizes of a wallet transfer.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "base/fiber.h"
#include "base/testing/temporary_directory.h"
#include "base/wait_for_callback.h"
#include "commit/commit_node.h"
#include "commit/storage/verification.h"
#include "engine/rocksdb_engine.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kAccountCount = 10'000'000;
constexpr double kMerchantCount = 100'000;
constexpr KeyspaceId kAccounts{20000};
constexpr KeyspaceId kTransfers{20001};
constexpr KeyspaceId kTransfersByAccount{20002};
constexpr KeyspaceId kBulkRows{20003};

struct Settings {
  size_t node_count = 4;
  int base_port = 13000;
  double rate = 100'000;
  double seconds = 5;
  size_t large_write_mb = 0;
  size_t engine_memory_mb = 1024;
  CommitOptions options;
};

std::string EncodeIntegers(std::initializer_list<uint64_t> integers) {
  std::string bytes;
  for (const uint64_t integer : integers) AppendBigEndian(bytes, integer);
  return bytes;
}

// Returns the CPU seconds of this process's threads, by name without a trailing number.
std::map<std::string, double> GetThreadSeconds() {
  std::map<std::string, double> seconds;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    double nanoseconds = 0;
    std::getline(std::ifstream(task.path() / "comm"), name);
    std::ifstream(task.path() / "schedstat") >> nanoseconds;
    seconds[name.substr(0, name.find_last_not_of("-0123456789") + 1)] += nanoseconds / 1e9;
  }
  return seconds;
}

class GroupBenchmark final : public CommitListener {
 public:
  explicit GroupBenchmark(const Settings& settings) : settings_(settings) {}

  Status Run() {
    RETURN_IF_ERROR(StartGroup());
    primary_->SetListener(this);
    const std::map<std::string, double> start_seconds = GetThreadSeconds();
    std::future<Status> large_write = std::async([this] { return CommitLargeWrite(); });
    RETURN_IF_ERROR(SequenceTransfers());
    RETURN_IF_ERROR(large_write.get());
    PrintReport(start_seconds);
    primary_->SetListener(nullptr);
    return CompareNodes();
  }

  void HandleRoleChange(NodeRole, Epoch) override {}

  void HandlePublication(LogIndex applied_index) override {
    const MonotonicTime now = GetSystemMonotonicTime();
    const std::lock_guard lock(mutex_);
    for (; !pending_.empty() && pending_.front().first <= applied_index; pending_.pop_front()) {
      latencies_.push_back(now - pending_.front().second);
    }
    if (pending_.empty()) idle_waiter_.Signal();
  }

 private:
  Status StartGroup() {
    ASSIGN_OR_RETURN(const GroupCredentials credentials, GenerateGroupCredentials());
    Membership membership;
    for (size_t index = 0; index < settings_.node_count; ++index) {
      membership.members.push_back(
          {NodeId{index + 1}, fmt::format("127.0.0.1:{}", settings_.base_port + index), "none"});
    }
    for (const Member& member : membership.members) {
      CommitOptions options = settings_.options;
      options.data_directory = JoinPath(directory_.GetPath(), fmt::to_string(member.id));
      options.peer_address = member.peer_address;
      options.sql_address = member.sql_address;
      FileSystem& file_system = GetPosixFileSystem();
      RETURN_IF_ERROR(CreateDurableDirectory(file_system, options.data_directory));
      RETURN_IF_ERROR(DataDirectory(file_system, options.data_directory)
                          .Initialize(*engine_factory_, member.id, membership));
      ASSIGN_OR_RETURN(transports_.emplace_back(),
                       CreateTcpTransport({member.peer_address, credentials}));
      ASSIGN_OR_RETURN(
          nodes_.emplace_back(),
          CommitNode::Open(options, {file_system, *engine_factory_, GetSystemClock(),
                                     GetThreadExecutorFactory(), *transports_.back(), random_()}));
    }
    for (size_t index = 0; primary_ == nullptr; index = (index + 1) % nodes_.size()) {
      std::this_thread::sleep_for(50ms);
      const CommitNodeStatus status = nodes_[index]->GetStatus();
      if (status.role == NodeRole::kPrimary) primary_ = nodes_[index].get();
      epoch_ = status.epoch;
    }
    return MakeOkStatus();
  }

  std::string MakeTransfer(uint64_t id) {
    const uint64_t payer = random_() % kAccountCount;
    const auto merchant = static_cast<uint64_t>(
        std::pow(kMerchantCount, std::uniform_real_distribution<>()(random_)));
    std::string mutation_list;
    const auto put = [&](KeyspaceId keyspace, const std::string& key, const std::string& value) {
      AppendMutation(mutation_list, {MutationType::kPut, MakeKey(keyspace, key), value});
    };
    put(kAccounts, EncodeIntegers({kAccountCount + merchant}), EncodeIntegers({id, id}));
    put(kAccounts, EncodeIntegers({payer}), EncodeIntegers({id, id}));
    put(kTransfers, EncodeIntegers({random_()}), EncodeIntegers({payer, merchant, id, id}));
    put(kTransfersByAccount, EncodeIntegers({payer, id}), "");
    return mutation_list;
  }

  Status SequenceTransfers() {
    const MonotonicTime start_time = GetSystemMonotonicTime();
    const auto get_time = [&](double seconds) {
      return start_time + Duration(static_cast<int64_t>(seconds * 1e9));
    };
    for (uint64_t id = 0; GetSystemMonotonicTime() < get_time(settings_.seconds); ++id) {
      const std::string mutation_list = MakeTransfer(id);
      const MonotonicTime time =
          settings_.rate > 0 ? get_time(id / settings_.rate) : GetSystemMonotonicTime();
      std::this_thread::sleep_for(time - GetSystemMonotonicTime());
      if (primary_->IsThrottled()) {
        RETURN_IF_ERROR(WaitForCallback<Status>([&](StatusCallback callback) {
          primary_->NotifyWhenUnthrottled(epoch_, std::move(callback));
        }));
      }
      std::unique_lock lock(mutex_);
      ASSIGN_OR_RETURN(const LogIndex index,
                       primary_->Sequence(epoch_, {.mutation_list = mutation_list}));
      pending_.emplace_back(index, time);
      while (settings_.rate == 0 && !pending_.empty()) {
        lock.unlock();
        idle_waiter_.Wait();
        lock.lock();
      }
    }
    return MakeOkStatus();
  }

  Status CommitLargeWrite() {
    if (settings_.large_write_mb == 0) return MakeOkStatus();
    SetThreadName("uploader");
    const MonotonicTime start_time = GetSystemMonotonicTime();
    ASSIGN_OR_RETURN(const LargeWriteId id, primary_->BeginLargeWrite(epoch_, {}));
    std::mt19937_64 random;
    for (uint64_t number = 0, row = 0; number < settings_.large_write_mb; ++number) {
      std::string chunk;
      while (chunk.size() < 1 << 20) {
        const std::string value =
            EncodeIntegers({random(), random(), random(), random(), row, row});
        AppendMutation(chunk,
                       {MutationType::kPut, MakeKey(kBulkRows, EncodeIntegers({++row})), value});
      }
      RETURN_IF_ERROR(WaitForCallback<Status>([&](StatusCallback callback) {
        primary_->AppendChunk(id, std::move(chunk), std::move(callback));
      }));
    }
    const MonotonicTime upload_end_time = GetSystemMonotonicTime();
    RETURN_IF_ERROR(WaitForCallback<Status>(
        [&](StatusCallback callback) { primary_->FinishLargeWrite(id, std::move(callback)); }));
    fmt::print("large write: upload {} ms, staging {} ms\n", (upload_end_time - start_time) / 1ms,
               (GetSystemMonotonicTime() - upload_end_time) / 1ms);
    return primary_->Sequence(epoch_, {.large_write_id = id}).GetStatus();
  }

  void PrintReport(std::map<std::string, double> start_seconds) {
    const std::lock_guard lock(mutex_);
    std::ranges::sort(latencies_);
    const auto count = static_cast<double>(latencies_.size());
    const auto get_percentile = [&](double fraction) {
      return latencies_[static_cast<size_t>(fraction * (count - 1))] / 1us;
    };
    const CommitNodeStatus status = primary_->GetStatus();
    const CommitStatistics& statistics = status.statistics;
    const auto get_mean = [](const StageTiming& timing) {
      return timing.total_duration / std::max<int64_t>(timing.count, 1) / 1us;
    };
    fmt::print(
        "{:.0f} commits/s, {:.1f} per group; latency us p50={} p99={} max={}; lag {} ms; mean us "
        "prepare={} log={} apply={}\n",
        count / settings_.seconds, count / statistics.commit_group_count, get_percentile(0.5),
        get_percentile(0.99), get_percentile(1), status.apply_lag / 1ms,
        get_mean(statistics.engine_prepare), get_mean(statistics.log_write),
        get_mean(statistics.engine_commit));
    double total = 0;
    std::string parts;
    for (const auto& [name, seconds] : GetThreadSeconds()) {
      const double microseconds = (seconds - start_seconds[name]) * 1e6 / count;
      if (name == "generator" || microseconds < 0.01) continue;
      total += microseconds;
      parts += fmt::format(" {}={:.2f}", name, microseconds);
    }
    fmt::print("CPU us per commit, all nodes: {:.2f}:{}\n", total, parts);
  }

  Status CompareNodes() {
    ASSIGN_OR_RETURN(const LogIndex index, primary_->LogComparisonPoint());
    std::vector<std::future<Result<std::map<KeyspaceId, KeyspaceChecksum>>>> futures;
    for (const auto& node : nodes_) {
      while (node->GetStatus().applied_index < index) std::this_thread::sleep_for(10ms);
      ASSIGN_OR_RETURN(const auto view, node->GetComparisonView(index));
      futures.push_back(std::async([view] { return ComputeKeyspaceChecksums(*view->snapshot); }));
    }
    ASSIGN_OR_RETURN(const auto expected, futures.front().get());
    CHECK(expected.at(kTransfers).row_count == latencies_.size() + pending_.size(),
          "the ledger has {} rows", expected.at(kTransfers).row_count);
    for (auto& future : std::span(futures).subspan(1)) {
      ASSIGN_OR_RETURN(const auto checksums, future.get());
      CHECK(checksums == expected, "the nodes differ at log index {}", index);
    }
    return MakeOkStatus();
  }

  const Settings& settings_;
  std::mt19937_64 random_{std::random_device()()};
  std::mutex mutex_;
  std::deque<std::pair<LogIndex, MonotonicTime>> pending_;
  std::vector<Duration> latencies_;
  Waiter idle_waiter_;

  const TemporaryDirectory directory_;
  const std::unique_ptr<EngineFactory> engine_factory_ = CreateRocksDbEngineFactory(
      {.memory_budget_bytes = settings_.engine_memory_mb << 20, .background_thread_count = 8});
  std::vector<std::unique_ptr<Transport>> transports_;
  std::vector<std::unique_ptr<CommitNode>> nodes_;
  CommitNode* primary_ = nullptr;
  Epoch epoch_{};
};

}  // namespace
}  // namespace tallydb

int main(int argument_count, char** arguments) {
  tallydb::Settings settings;
  tallydb::CommitOptions& options = settings.options;
  CLI::App app("Measures the commit pipeline without SQL");
  const auto add_duration = [&](const std::string& name, tallydb::Duration& duration) {
    app.add_option_function<int64_t>(
        name, [&duration](int64_t value) { duration = std::chrono::microseconds(value); });
  };
  app.add_option("--nodes", settings.node_count);
  app.add_option("--base-port", settings.base_port);
  app.add_option("--rate", settings.rate, "Commits per second; 0 commits one at a time");
  app.add_option("--seconds", settings.seconds);
  app.add_option("--large-write-mb", settings.large_write_mb, "One large transaction beside them");
  app.add_option("--engine-memory-mb", settings.engine_memory_mb);
  app.add_option("--apply-worker-count", options.apply_worker_count);
  app.add_option("--mutations-per-worker", options.mutations_per_worker);
  app.add_flag("--sync-engine-prepare", options.sync_engine_prepare);
  add_duration("--group-delay-us", options.group_delay);
  add_duration("--replica-apply-interval-us", options.replica_apply_interval);
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_level(spdlog::level::warn);
  tallydb::SetThreadName("generator");
  const tallydb::Status status = tallydb::GroupBenchmark(settings).Run();
  if (!status.IsOk()) fmt::print(stderr, "{}\n", status.ToString());
  return status.IsOk() ? 0 : 1;
}
