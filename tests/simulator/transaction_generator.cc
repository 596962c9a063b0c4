#include "transaction_generator.h"

#include <absl/strings/str_join.h>

#include <iterator>

namespace tallydb {
namespace {

constexpr KeyspaceId MakeUserKeyspace(uint32_t offset) {
  return KeyspaceId{ToInteger(kFirstUserKeyspace) + offset};
}

constexpr KeyspaceId kAccountKeyspace = MakeUserKeyspace(0);
constexpr KeyspaceId kLedgerKeyspace = MakeUserKeyspace(1);
constexpr KeyspaceId kBulkKeyspace = MakeUserKeyspace(2);
constexpr KeyspaceId kFirstDroppableKeyspace = MakeUserKeyspace(3);
constexpr uint64_t kAccountCount = 4;
constexpr uint64_t kLedgerRowCount = 32;
constexpr uint64_t kBulkRowCount = 8;

std::string MakeNumberedKey(KeyspaceId keyspace, uint64_t number) {
  return MakeKey(keyspace, std::to_string(number));
}

std::string JoinChunks(LargeWriteId id) {
  return absl::StrJoin(TransactionGenerator::GenerateChunks(id), "");
}

}  // namespace

std::string GetCatalogKey() { return MakeKey(kCatalogKeyspace, "table"); }

bool HasOpenPrepare(const Rows& rows) {
  return !rows.empty() && GetKeyspace(rows.begin()->first) == kPreparedKeyspace;
}

GeneratedTransaction TransactionGenerator::GenerateSmallTransaction() {
  if (random_.DrawPercent(3)) {
    if (std::optional<GeneratedTransaction> decision = GenerateDecision()) return *decision;
  }
  GeneratedTransaction transaction = BeginTransaction();
  const uint64_t choice = random_.DrawBelow(100);
  if (choice < 3) {
    AddPrepareRecord(transaction);
  } else if (choice < 5) {
    const KeyspaceId keyspace = GetDroppableKeyspace();
    AppendMutation(transaction.mutation_list, {MutationType::kDropKeyspace, MakeKey(keyspace)});
    AppendMutation(transaction.mutation_list,
                   {MutationType::kPut, GetCatalogKey(), std::to_string(ToInteger(keyspace) + 1)});
  } else if (choice < 15) {
    AppendPut(transaction, MakeNumberedKey(GetDroppableKeyspace(), random_.DrawBelow(3)));
  } else if (choice < 25) {
    AppendPut(transaction, MakeNumberedKey(kBulkKeyspace, random_.DrawBelow(kBulkRowCount)));
  } else if (choice < 35) {
    AppendMutation(transaction.mutation_list,
                   {MutationType::kDelete,
                    MakeNumberedKey(kAccountKeyspace, random_.DrawBelow(kAccountCount))});
  } else {
    AppendPut(transaction, MakeNumberedKey(kAccountKeyspace, random_.DrawBelow(kAccountCount)));
  }
  return transaction;
}

GeneratedTransaction TransactionGenerator::GenerateLargeTransaction(LargeWriteId id) {
  GeneratedTransaction transaction = BeginTransaction();
  transaction.large_write_id = id;
  if (random_.DrawPercent(50)) {
    AddPrepareRecord(transaction);
  } else {
    transaction.large_mutation_list = JoinChunks(id);
  }
  return transaction;
}

std::optional<GeneratedTransaction> TransactionGenerator::GenerateDecision() {
  if (!HasOpenPrepare(rows_)) return std::nullopt;
  const auto open_count =
      std::distance(rows_.begin(), rows_.lower_bound(MakeKeyspaceRange(kPreparedKeyspace).end));
  const auto& [key, value] =
      *std::next(rows_.begin(), static_cast<ptrdiff_t>(random_.DrawBelow(open_count)));
  GeneratedTransaction transaction = BeginTransaction();
  const bool is_commit = random_.DrawPercent(75);
  transaction.type = is_commit ? RecordType::kCommitPrepared : RecordType::kRollbackPrepared;
  transaction.gid = key.substr(kKeyspacePrefixSizeBytes);
  AppendMutation(transaction.mutation_list, {MutationType::kDelete, key});
  ByteReader reader(value);
  const LargeWriteId id{Epoch{reader.ReadVarint()}, LogIndex{reader.ReadVarint()}};
  if (id != LargeWriteId()) {
    transaction.large_write_id = id;
    if (is_commit) transaction.large_mutation_list = JoinChunks(id);
  }
  return transaction;
}

std::vector<std::string> TransactionGenerator::GenerateChunks(LargeWriteId id) {
  SeededRandom random(ToInteger(id.epoch) << 32 | ToInteger(id.index));
  const std::string value = fmt::format("large {} {}", id.epoch, id.index);
  std::vector<std::string> chunks;
  for (uint64_t number = random.DrawBelow(3); number < kBulkRowCount;
       number += 1 + random.DrawBelow(2)) {
    if (chunks.empty() || random.DrawPercent(50)) chunks.emplace_back();
    const MutationType type = random.DrawPercent(80) ? MutationType::kPut : MutationType::kDelete;
    AppendMutation(chunks.back(), {type, MakeNumberedKey(kBulkKeyspace, number), value});
  }
  return chunks;
}

GeneratedTransaction TransactionGenerator::BeginTransaction() {
  GeneratedTransaction transaction;
  AppendMutation(transaction.mutation_list,
                 {MutationType::kPut, History::GetHeadKey(), std::to_string(number_)});
  AppendPut(transaction, MakeNumberedKey(kLedgerKeyspace, number_ % kLedgerRowCount));
  return transaction;
}

void TransactionGenerator::AddPrepareRecord(GeneratedTransaction& transaction) const {
  transaction.type = RecordType::kPrepare;
  transaction.gid = std::to_string(number_);
  const LargeWriteId id = transaction.large_write_id.value_or(LargeWriteId());
  std::string value;
  AppendVarint(value, ToInteger(id.epoch));
  AppendVarint(value, ToInteger(id.index));
  AppendMutation(transaction.mutation_list,
                 {MutationType::kPut, MakeKey(kPreparedKeyspace, transaction.gid), value});
}

KeyspaceId TransactionGenerator::GetDroppableKeyspace() const {
  const auto iterator = rows_.find(GetCatalogKey());
  if (iterator == rows_.end()) return kFirstDroppableKeyspace;
  return KeyspaceId{static_cast<uint32_t>(std::stoul(iterator->second))};
}

// A few values span several sectors, so that a torn write can keep a part of an entry.
void TransactionGenerator::AppendPut(GeneratedTransaction& transaction, const std::string& key) {
  const size_t padding_size_bytes = random_.DrawPercent(3) ? random_.DrawBelow(1500) : 0;
  AppendMutation(
      transaction.mutation_list,
      {MutationType::kPut, key, std::to_string(number_) + std::string(padding_size_bytes, ' ')});
}

}  // namespace tallydb
