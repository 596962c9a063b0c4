// Fills the empty tables of workloads/schema.sql in a stopped single node by ingesting table files,
// and prints the rate. `run.py large_data` uses it, because SQL would take hours for a full disk.

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "base/checksum.h"
#include "engine/rocksdb_engine.h"
#include "sql/executor/index_builds/table_verification.h"
#include "sql/executor/table_layout.h"
#include "sql/types/row_codec.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb::sql {
namespace {

// As in benchmarks/large_data.py.
constexpr int64_t kLedgerRowsPerAccount = 5;
constexpr int64_t kIdRange = int64_t{1} << 62;
constexpr int64_t kInitialBalance = 1'000'000'000;
constexpr int64_t kFirstTimestampMicroseconds = 800'000'000'000'000;

std::string MakeRandomText(int64_t seed) {
  const std::string text = std::to_string(seed);
  return fmt::format("{:016x}{:016x}", ComputeChecksum(text), ComputeChecksum(text + "."));
}

// Writes the entries of `index` for the rows with numbers in [begin, end).
Status StageRows(Engine& engine, StagingId id, const Table& table, const Index& index,
                 int64_t begin, int64_t end, int64_t id_stride) {
  ASSIGN_OR_RETURN(const auto writer, engine.CreateStagingWriter(id));
  const bool is_account = table.name == "accounts";
  std::string mutation_list;
  std::vector<Value> row;
  IndexEntry entry;
  std::string key;
  for (int64_t number = begin; number < end; ++number) {
    const std::string text = (is_account ? "account-" : "") + MakeRandomText(number);
    if (is_account) {
      row = {Value::MakeInt8(number + 1), Value::MakeInt8(kInitialBalance), Value::MakeInt8(0),
             Value::MakeText(text)};
    } else {
      row = {Value::MakeInt8(number * id_stride),
             Value::MakeInt8(number / kLedgerRowsPerAccount + 1),
             Value::MakeInt8(number % 9973 + 1),
             Value::MakeInt8(number % 100 + 1),
             Value::MakeText(text),
             Value::MakeInteger(TypeId::kTimestampTz, kFirstTimestampMicroseconds + number * 25)};
    }
    EncodeIndexColumns(*table.primary_key, row, key);
    if (index.keyspace == table.keyspace) {
      entry.key = key;
      entry.value.clear();
      AppendRow(entry.value, row);
    } else {
      EncodeIndexEntry(index, row, key, entry);
    }
    mutation_list.clear();
    AppendMutation(mutation_list, {MutationType::kPut, entry.key, entry.value});
    RETURN_IF_ERROR(writer->AppendMutations(mutation_list));
  }
  return writer->Finish();
}

// The gids are spread over those of `tallydb bench`, and were decided at the creation of the group.
Status StageOutcomes(Engine& engine, StagingId id, int64_t outcome_count) {
  ASSIGN_OR_RETURN(const auto writer, engine.CreateStagingWriter(id));
  for (int64_t number = 0; number < outcome_count; ++number) {
    const std::string gid = fmt::format("transfer-{:019}", number * (kIdRange / outcome_count));
    std::string mutation_list;
    AppendMutation(mutation_list,
                   {MutationType::kPut, MakeKey(kOutcomeKeyspace, gid),
                    EncodeOutcomeValue(Decision::kCommit, GetSystemClock().GetWallTime(),
                                       std::chrono::milliseconds(0))});
    RETURN_IF_ERROR(writer->AppendMutations(mutation_list));
  }
  return writer->Finish();
}

Status LoadLedger(const std::string& directory, int64_t row_count, int64_t outcome_count) {
  // A smaller budget would give smaller table files than those of a large node.
  const auto factory = CreateRocksDbEngineFactory(
      {.memory_budget_bytes = 512 << 20, .unread_filter_limit_bytes = 0});
  ASSIGN_OR_RETURN(const auto engine, factory->OpenEngine(directory, EngineOpenMode::kReadWrite));
  ASSIGN_OR_RETURN(const Catalog catalog,
                   ReadSnapshotCatalog(*engine->TakeSnapshot(), kLatestGroupFormat));
  const int64_t part_count =
      std::min<int64_t>(std::thread::hardware_concurrency(), row_count / 5'000'000 + 1);
  std::vector<std::pair<StagingId, std::future<Status>>> parts;
  for (const auto& [name, count] : {std::pair("accounts", row_count / kLedgerRowsPerAccount),
                                    std::pair("transfers", row_count)}) {
    const Table* table = catalog.FindRelation(kPublicSchemaOid, name).table;
    if (table == nullptr)
      return MakeError(StatusCode::kUndefinedTable, "table {} is missing", name);
    for (const Index* index : table->ListIndexes()) {
      for (int64_t part = 0; part < part_count; ++part) {
        const StagingId id{Epoch{1}, LogIndex{parts.size() + 1}};
        parts.emplace_back(
            id, std::async(std::launch::async, StageRows, std::ref(*engine), id, std::cref(*table),
                           std::cref(*index), count * part / part_count,
                           count * (part + 1) / part_count, kIdRange / row_count));
      }
    }
  }
  if (const StagingId id{Epoch{2}, LogIndex{1}}; outcome_count > 0)
    parts.emplace_back(id, std::async(StageOutcomes, std::ref(*engine), id, outcome_count));
  for (auto& [id, status] : parts) RETURN_IF_ERROR(status.get());
  for (const auto& [id, status] : parts) {
    RETURN_IF_ERROR(engine->Ingest(engine->GetHighestWrittenIndex(), id, {}));
    RETURN_IF_ERROR(engine->DiscardStaged(id));
  }
  return MakeOkStatus();
}

}  // namespace
}  // namespace tallydb::sql

int main(int argument_count, char** arguments) {
  std::string directory;
  int64_t row_count = 0;
  int64_t outcome_count = 0;
  CLI::App app;
  app.add_option("--outcomes", outcome_count, "Outcomes of prepared transactions");
  app.add_option("--engine-directory", directory)->required();
  app.add_option("--rows", row_count, "Ledger rows")
      ->required()
      ->check(CLI::Range(int64_t{100}, INT64_MAX));
  CLI11_PARSE(app, argument_count, arguments);
  const auto start_time = std::chrono::steady_clock::now();
  if (const tallydb::Status status = tallydb::sql::LoadLedger(directory, row_count, outcome_count);
      !status.IsOk()) {
    fmt::print(stderr, "{}\n", status.ToString());
    return 1;
  }
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
  fmt::print("{:.0f} ledger rows/s\n", static_cast<double>(row_count) / elapsed.count());
}
