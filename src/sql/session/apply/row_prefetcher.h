#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "sql/catalog/catalog.h"
#include "sql/session/apply/source_change.h"
#include "transaction/transaction_manager.h"

namespace tallydb::sql {

// Reads the rows of queued changes on the node's storage pool, so that the applier finds their
// blocks in the engine's caches. No result depends on it. Thread-safe.
class RowPrefetcher {
 public:
  explicit RowPrefetcher(const TransactionManager& manager) : manager_(manager) {}
  ~RowPrefetcher();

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

  void RunWorker();  // Until the queue is empty.
  Status PrefetchRows(const Definitions& definitions, std::string_view messages) const;

  const TransactionManager& manager_;
  std::mutex mutex_;
  std::condition_variable condition_;
  Definitions definitions_;
  std::deque<std::string> queue_;
  int worker_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace tallydb::sql
