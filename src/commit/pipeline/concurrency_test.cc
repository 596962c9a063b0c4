// Runs a replica group on real threads and sockets while nodes fail. The simulator switches threads
// only between tasks; this test exposes deadlocks and, under ThreadSanitizer, data races.

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <deque>
#include <mutex>
#include <random>
#include <shared_mutex>
#include <thread>

#include "base/testing/simulated_file_system.h"
#include "base/testing/status_assertions.h"
#include "base/wait_for_callback.h"
#include "commit/commit_node.h"
#include "commit/storage/data_directory.h"
#include "engine/mutation.h"
#include "engine/testing/memory_engine.h"
#include "replication/testing/reserved_port.h"
#include "replication/transport/tcp_transport.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

std::string MakeKeyPut(const std::string& key) {
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, key, "value"});
  return mutation_list;
}

// Thread-safe, except that one thread makes all calls of Start and Crash.
class ThreadedNode final : public CommitListener {
 public:
  Member GetMember(NodeId id) const { return {.id = id, .peer_address = port_.GetAddress()}; }

  void Initialize(NodeId id, const Membership& membership, const GroupCredentials& credentials) {
    credentials_ = credentials;
    ASSERT_OK(CreateDurableDirectory(disk_, "/data"));
    ASSERT_OK(DataDirectory(disk_, "/data").Initialize(*engine_factory_, id, membership));
    disk_.SetFaultInjector([this](FileOperation, const std::string&) {
      return --operations_until_error_ == 0 ? EIO : 0;
    });
  }

  void Start() {
    const CommitOptions options{.data_directory = "/data",
                                .peer_address = port_.GetAddress(),
                                .log_segment_size_bytes = 16 << 10,
                                .log_retention_size_bytes = 32 << 10,
                                .log_cache_size_bytes = 16 << 10,
                                .apply_worker_count = 3,
                                .mutations_per_worker = 2,
                                .maintenance_interval = 20ms,
                                .election_timeout = 200ms,
                                .reopen_delay = 20ms};
    operations_until_error_ = 0;
    transport_ = *CreateTcpTransport({port_.GetAddress(), credentials_});
    Result<std::unique_ptr<CommitNode>> node = CommitNode::Open(
        options, {disk_, *engine_factory_, GetSystemClock(), GetThreadExecutorFactory(),
                  *transport_, std::random_device()()});
    ASSERT_OK(node.GetStatus());
    (*node)->SetListener(this);
    const std::lock_guard lock(node_mutex_);
    node_ = *std::move(node);
  }

  void Crash() {
    std::unique_lock lock(node_mutex_);
    std::unique_ptr<CommitNode> node = std::move(node_);
    lock.unlock();
    node.reset();
    transport_.reset();
    disk_.LosePower();
  }

  void FailDiskSoon() { operations_until_error_ = 20; }

  void UseNode(absl::FunctionRef<void(CommitNode&)> function) {
    const std::shared_lock lock(node_mutex_);
    if (node_ != nullptr) function(*node_);
  }

  // Does nothing unless the node is the primary.
  void WriteRow(const std::string& key, bool is_large) {
    UseNode([&](CommitNode& node) {
      const Epoch epoch = primary_epoch_;
      if (epoch == Epoch{} || node.IsThrottled()) return;
      const std::string mutation_list = MakeKeyPut(key);
      TransactionRecord record{.mutation_list = mutation_list};
      if (is_large) {
        const Result<LargeWriteId> id = UploadLargeWrite(node, epoch, mutation_list);
        if (!id.IsOk()) return;
        record = {.large_write_id = *id};
      }
      const std::lock_guard lock(mutex_);
      const Result<LogIndex> index = node.Sequence(epoch, record);
      if (index.IsOk() && epoch == primary_epoch_) pending_keys_.emplace_back(*index, key);
    });
  }

  std::vector<std::string> GetAcknowledgedKeys() {
    const std::lock_guard lock(mutex_);
    return acknowledged_keys_;
  }

  void HandleRoleChange(NodeRole role, Epoch epoch) override {
    const std::lock_guard lock(mutex_);
    primary_epoch_ = role == NodeRole::kPrimary ? epoch : Epoch{};
    pending_keys_.clear();
  }

  void HandlePublication(LogIndex applied_index) override {
    const std::lock_guard lock(mutex_);
    for (; !pending_keys_.empty() && pending_keys_.front().first <= applied_index;
         pending_keys_.pop_front()) {
      acknowledged_keys_.push_back(pending_keys_.front().second);
    }
  }

 private:
  static Result<LargeWriteId> UploadLargeWrite(CommitNode& node, Epoch epoch,
                                               const std::string& chunk) {
    ASSIGN_OR_RETURN(const LargeWriteId id, node.BeginLargeWrite(epoch, {}));
    RETURN_IF_ERROR(WaitForCallback<Status>(
        [&](StatusCallback callback) { node.AppendChunk(id, chunk, std::move(callback)); }));
    RETURN_IF_ERROR(WaitForCallback<Status>(
        [&](StatusCallback callback) { node.FinishLargeWrite(id, std::move(callback)); }));
    return id;
  }

  const ReservedPort port_;
  GroupCredentials credentials_;
  std::atomic<int64_t> operations_until_error_ = 0;
  SimulatedFileSystem disk_;
  const std::unique_ptr<EngineFactory> engine_factory_ = CreateMemoryEngineFactory(disk_);

  std::mutex mutex_;
  std::atomic<Epoch> primary_epoch_{};
  std::deque<std::pair<LogIndex, std::string>> pending_keys_;
  std::vector<std::string> acknowledged_keys_;

  std::unique_ptr<Transport> transport_;
  std::shared_mutex node_mutex_;
  std::unique_ptr<CommitNode> node_;
};

class ConcurrencyTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    Membership membership;
    for (ThreadedNode& node : nodes_) {
      membership.members.push_back(node.GetMember(NodeId{membership.members.size() + 1}));
    }
    const GroupCredentials credentials = *GenerateGroupCredentials();
    for (size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].Initialize(membership.members[index].id, membership, credentials);
      nodes_[index].Start();
    }
  }

  // Calls `step` for each node in turn, until clients_ is cleared.
  void StartClient(Duration interval, std::function<void(ThreadedNode&)> step) {
    clients_.emplace_back([this, interval, step = std::move(step)](const std::stop_token& token) {
      while (!token.stop_requested()) {
        for (ThreadedNode& node : nodes_) step(node);
        std::this_thread::sleep_for(interval);
      }
    });
  }

  std::string MakeUniqueKey() { return MakeKey(kFirstUserKeyspace, std::to_string(++key_count_)); }

  static bool WaitUntil(absl::FunctionRef<bool()> condition) {
    const MonotonicTime deadline = GetSystemMonotonicTime() + 120s;
    while (!condition()) {
      if (GetSystemMonotonicTime() > deadline) return false;
      std::this_thread::sleep_for(10ms);
    }
    return true;
  }

  std::vector<std::string> CollectAcknowledgedKeys() {
    std::vector<std::string> keys;
    for (ThreadedNode& node : nodes_) {
      std::ranges::move(node.GetAcknowledgedKeys(), std::back_inserter(keys));
    }
    return keys;
  }

  bool WaitForCommits(size_t count) {
    const size_t target_count = CollectAcknowledgedKeys().size() + count;
    return WaitUntil([&] { return CollectAcknowledgedKeys().size() >= target_count; });
  }

  static bool HasKeys(ThreadedNode& node, const std::vector<std::string>& keys) {
    std::shared_ptr<const ReadView> view;
    node.UseNode([&](CommitNode& service) { view = service.GetReadView(); });
    std::string value;
    return view != nullptr && std::ranges::all_of(keys, [&](const std::string& key) {
             const Result<ReadOutcome> outcome =
                 view->snapshot->Get(key, ReadTier::kAllowDisk, value);
             return outcome.IsOk() && *outcome == ReadOutcome::kFound;
           });
  }

  std::array<ThreadedNode, 4> nodes_;
  std::atomic<uint64_t> key_count_ = 0;
  std::vector<std::jthread> clients_;
};

TEST_F(ConcurrencyTest, KeepsAcknowledgedRowsThroughCrashesDiskErrorsAndSwitchovers) {
  for (const Duration interval : {1ms, 2ms, 30ms}) {
    StartClient(interval, [this, interval](ThreadedNode& node) {
      node.WriteRow(MakeUniqueKey(), /*is_large=*/interval > 10ms);
    });
  }
  StartClient(3ms, [](ThreadedNode& node) {
    HasKeys(node, {MakeKey(kFirstUserKeyspace, "1")});
    node.UseNode([](CommitNode& service) {
      service.ConfirmEpoch(service.GetStatus().epoch, [](const Status&) {});
    });
  });
  // Each of the three faults strikes each of the four nodes once.
  for (size_t round = 0; round < 12; ++round) {
    ThreadedNode& node = nodes_[round % nodes_.size()];
    ASSERT_TRUE(WaitForCommits(50));
    if (round % 3 == 0) {
      node.Crash();
      ASSERT_TRUE(WaitForCommits(200));  // Enough to need a seed.
      node.Start();
    } else if (round % 3 == 1) {
      node.FailDiskSoon();
    } else {
      for (ThreadedNode& other : nodes_) {
        other.UseNode([&](CommitNode& service) {
          service.TransferPrimary(NodeId{(round + 1) % nodes_.size() + 1}, 1s,
                                  [](const Status&) {});
        });
      }
    }
  }
  ASSERT_TRUE(WaitForCommits(50));
  clients_.clear();
  const std::vector<std::string> keys = CollectAcknowledgedKeys();
  for (ThreadedNode& node : nodes_) EXPECT_TRUE(WaitUntil([&] { return HasKeys(node, keys); }));
}

}  // namespace
}  // namespace tallydb
