#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "sql/catalog/catalog.h"
#include "sql/session/apply/source_change.h"
#include "transaction/transaction_manager.h"

namespace tallydb::sql {

// Reads the rows of queued changes on its own threads, so that the applier finds their blocks in
// the engine's caches. No result depends on it. Thread-safe.
class RowPrefetcher {
 public:
  explicit RowPrefetcher(const TransactionManager& manager);

  // Changes of `source_oid` have `columns`, and belong to the local table `table_id`.
  void SetRelation(Oid source_oid, ObjectId table_id, std::vector<SourceColumn> columns);
  // `catalog` must be committed, because others change in place.
  void SetCatalog(const std::shared_ptr<const Catalog>& catalog);
  // `messages` is a result of StreamReceiver::TakeMessages.
  void AddMessages(std::string messages);

 private:
  struct Relation {
    ObjectId table_id = kNoObjectId;
    std::vector<SourceColumn> columns;
  };
  struct Definitions {
    std::shared_ptr<const Catalog> catalog;
    absl::flat_hash_map<Oid, std::shared_ptr<const Relation>> relations;
  };

  void RunWorker(const std::stop_token& stop_token);
  Status PrefetchRows(const Definitions& definitions, std::string_view messages,
                      const std::stop_token& stop_token) const;

  const TransactionManager& manager_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  Definitions definitions_;
  std::deque<std::string> queue_;
  std::vector<std::jthread> threads_;  // Last, so that they stop first.
};

}  // namespace tallydb::sql
