// Fills the empty ledger of a stopped node with a history of transfers, in levels of the sizes that
// compactions would leave. `run.py memory_limit` uses it.

#include <CLI/CLI.hpp>
#include <future>

#include "engine/rocks/engine.h"
#include "engine/rocks/options.h"
#include "synthetic_ledger.h"

namespace tallydb::sql {
namespace {

constexpr int64_t kLevelSizeRatio = 8;
constexpr int64_t kMinimumPartRowCount = 2'000'000;

using SetRowFunction = std::function<void(LedgerRowEncoder&, int64_t row_number)>;
// 28 bytes of a key and its row number, as big-endian words.
using SortKey = std::array<uint64_t, 4>;

class HistoryLoader {
 public:
  HistoryLoader(Engine& engine, const Catalog& catalog, size_t account_count)
      : engine_(engine), tables_(catalog), accounts_(MakeAccounts(account_count)) {}

  // The files overlap those of the preceding call, so they are ingested one level higher.
  void LoadLevel(int64_t first_number, int64_t transfer_count) {
    const std::vector<AccountState> previous_accounts = accounts_;
    std::vector<Transfer> transfers(transfer_count);
    for (int64_t number = first_number; Transfer & transfer : transfers)
      transfer = ApplyTransfer(number++, accounts_);
    std::vector<AccountState> changed_accounts = accounts_;
    std::erase_if(changed_accounts, [&](const AccountState& account) {
      return first_number > 0 && account.version == previous_accounts[account.id - 1].version;
    });
    LoadTable(*tables_.accounts, std::ssize(changed_accounts), [&](auto& encoder, int64_t row) {
      encoder.SetAccount(first_number + ComputeRandomNumber(row, 10) % transfer_count,
                         changed_accounts[row]);
    });
    LoadTable(*tables_.transfers, transfer_count, [&](auto& encoder, int64_t row) {
      encoder.SetTransfer(first_number + row, transfers[row]);
    });
    if (tables_.postings == nullptr) return;
    LoadTable(*tables_.postings, 2 * transfer_count, [&](auto& encoder, int64_t row) {
      encoder.SetPosting(first_number + row / 2, transfers[row / 2], row % 2 == 1);
    });
  }

 private:
  // Calls `visit` concurrently for halves of `keys`, recursively. With `is_partitioned`, no key of
  // a part exceeds one of the next.
  static void VisitParts(std::span<SortKey> keys, bool is_partitioned,
                         const std::function<void(std::span<SortKey>)>& visit, int depth = 4) {
    if (depth == 0 || std::ssize(keys) < 2 * kMinimumPartRowCount) return visit(keys);
    const std::span<SortKey> right = keys.subspan(keys.size() / 2);
    if (is_partitioned) std::ranges::nth_element(keys, right.begin());
    const auto right_task = std::async(
        std::launch::async, [&] { VisitParts(right, is_partitioned, visit, depth - 1); });
    VisitParts(keys.first(keys.size() / 2), is_partitioned, visit, depth - 1);
  }

  void LoadTable(const Table& table, int64_t row_count, const SetRowFunction& set_row) {
    for (const Index* index : table.ListIndexes()) {
      std::vector<SortKey> keys(row_count);
      VisitParts(keys, /*is_partitioned=*/false, [&](std::span<SortKey> part) {
        LedgerRowEncoder encoder(tables_);
        for (SortKey& key : part) {
          set_row(encoder, &key - keys.data());
          encoder.EncodeEntry(table, *index)
              .key.copy(reinterpret_cast<char*>(key.data()), sizeof(key) - sizeof(uint32_t),
                        kKeyspacePrefixSizeBytes);
          for (uint64_t& word : key) word = __builtin_bswap64(word);
          key.back() |= &key - keys.data();
        }
      });
      VisitParts(keys, /*is_partitioned=*/true, [&](std::span<SortKey> part) {
        std::ranges::sort(part);
        const auto writer =
            GetCheckedValue(engine_.CreateStagingWriter({Epoch{1}, LogIndex{++part_count_}}));
        LedgerRowEncoder encoder(tables_);
        for (std::string mutation_list; const SortKey& key : part) {
          set_row(encoder, static_cast<uint32_t>(key.back()));
          const IndexEntry& entry = encoder.EncodeEntry(table, *index);
          mutation_list.clear();
          AppendMutation(mutation_list, {MutationType::kPut, entry.key, entry.value});
          CheckStatus(writer->AppendMutations(mutation_list));
        }
        CheckStatus(writer->Finish());
      });
      for (const StagingId id : GetCheckedValue(engine_.ListStaged())) {
        CheckStatus(engine_.Ingest(engine_.GetHighestWrittenIndex(), id, {}));
        CheckStatus(engine_.DiscardStaged(id));
      }
    }
  }

  Engine& engine_;
  const LedgerTables tables_;
  std::vector<AccountState> accounts_;
  std::atomic<uint64_t> part_count_ = 0;
};

void LoadHistory(const std::string& directory, int64_t transfer_count, size_t account_count) {
  rocksdb::Options options =
      rocks::MakeOptions({.memory_budget_bytes = 256 << 20, .unread_filter_limit_bytes = 0});
  options.disable_auto_compactions = true;
  options.bytes_per_sync = 0;
  const auto engine =
      GetCheckedValue(rocks::OpenEngine(directory, EngineOpenMode::kReadWrite, options));
  const Catalog catalog =
      GetCheckedValue(ReadSnapshotCatalog(*engine->TakeSnapshot(), kLatestGroupFormat));
  HistoryLoader loader(*engine, catalog, account_count);
  const int64_t top_count =
      transfer_count / (1 + kLevelSizeRatio + kLevelSizeRatio * kLevelSizeRatio);
  const int64_t bottom_count = transfer_count - (1 + kLevelSizeRatio) * top_count;
  loader.LoadLevel(0, bottom_count);
  loader.LoadLevel(bottom_count, kLevelSizeRatio * top_count);
  loader.LoadLevel(transfer_count - top_count, top_count);
}

}  // namespace
}  // namespace tallydb::sql

int main(int argument_count, char** arguments) {
  std::string directory;
  int64_t transfer_count = 0;
  int32_t account_count = 0;
  CLI::App app;
  app.add_option("--engine-directory", directory)->required();
  app.add_option("--transfers", transfer_count)->required()->check(CLI::Range(100, 400'000'000));
  app.add_option("--accounts", account_count)->required()->check(CLI::Range(200, INT32_MAX));
  CLI11_PARSE(app, argument_count, arguments);
  tallydb::sql::LoadHistory(directory, transfer_count, account_count);
}
