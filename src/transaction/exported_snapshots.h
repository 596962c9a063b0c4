#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "commit/commit_service.h"

namespace tallydb {

class TransactionConnection;

// Can be imported on its node while a pointer to it exists.
struct ExportedSnapshot {
  std::string name;
  std::shared_ptr<const ReadView> view;
  Epoch epoch{};  // TransactionConnection::GetEpoch of the exporter.
};

// The exported snapshots of one node. It must outlive them. Thread-safe.
class ExportedSnapshots {
 public:
  std::shared_ptr<const ExportedSnapshot> AddSnapshot(const TransactionConnection& exporter,
                                                      std::shared_ptr<const ReadView> view);
  Result<std::shared_ptr<const ReadView>> FindView(const TransactionConnection& importer,
                                                   const std::string& name);

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const ExportedSnapshot>> snapshots_by_name_;
  uint64_t export_count_ = 0;
};

}  // namespace tallydb
