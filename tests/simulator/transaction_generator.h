#pragma once

#include <optional>
#include <string>
#include <vector>

#include "commit/commit_service.h"
#include "history.h"
#include "replication/testing/simulated_scheduler.h"

namespace tallydb {

struct GeneratedTransaction {
  TransactionRecord GetRecord() const { return {type, gid, mutation_list, large_write_id}; }

  RecordType type = RecordType::kCommit;
  std::string gid;
  std::string mutation_list;
  std::optional<LargeWriteId> large_write_id;
  std::string large_mutation_list;  // The staged writes that become visible with this transaction.
};

// Generates transaction `number`, which follows the state `rows`. Every value starts with the
// number of its writer. Hot rows expose reordered writes, ledger rows expose skipped entries, and
// the rows that small and large writes share expose a replay over an ingestion.
class TransactionGenerator {
 public:
  TransactionGenerator(SeededRandom& random, const Rows& rows, TransactionNumber number)
      : random_(random), rows_(rows), number_(number) {}

  // A commit, a prepare, a decision or a keyspace drop.
  GeneratedTransaction GenerateSmallTransaction();
  // A commit or a prepare that names `id`.
  GeneratedTransaction GenerateLargeTransaction(LargeWriteId id);
  // Returns nullopt if no prepare is open.
  std::optional<GeneratedTransaction> GenerateDecision();

  // The content of a large write is a function of its id.
  static std::vector<std::string> GenerateChunks(LargeWriteId id);

 private:
  GeneratedTransaction BeginTransaction();
  void AddPrepareRecord(GeneratedTransaction& transaction) const;
  KeyspaceId GetDroppableKeyspace() const;
  void AppendPut(GeneratedTransaction& transaction, const std::string& key);

  SeededRandom& random_;
  const Rows& rows_;
  const TransactionNumber number_;
};

// The only row of kCatalogKeyspace.
std::string GetCatalogKey();
bool HasOpenPrepare(const Rows& rows);

}  // namespace tallydb
