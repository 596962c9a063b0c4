#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "commit/pipeline/pipeline.h"
#include "commit/stoppable_executor.h"

namespace tallydb {

// Limits how many voters discard a damaged engine, which can hold the last
// copy of some data. A node announces its intent, and then asks the other voters. A voter refuses
// while it has the same intent or lacks its own copy, so two nodes never permit each other.
// Two other voters, or the only one, must report intact engines that every reported log continues.
class DiscardCoordinator {
 public:
  // `get_pipeline` runs on `executor`, and returns nullptr while the storage is closed.
  DiscardCoordinator(NodeContext& context, std::shared_ptr<StoppableExecutor> executor,
                     std::function<std::shared_ptr<Pipeline>()> get_pipeline);
  // The executor must have stopped.
  ~DiscardCoordinator();

  // Call on the executor, which also runs `callback`. If its status is OK, the data can be
  // discarded before the callback returns. Does nothing while another request runs.
  void RequestPermission(const std::vector<std::string>& voter_addresses, StatusCallback callback);
  // The same for an intact engine whose log ends at `last_index`, before the primary's log starts.
  // It must stay if the reported logs continue it without a gap, and it is the last other copy or
  // the last one outside a zone. No other request counts such an engine, so this one announces no
  // intent.
  void RequestOutdatedEnginePermission(Membership membership, LogIndex last_index,
                                       StatusCallback callback);

 private:
  struct OutdatedEngine {
    Membership membership;
    LogIndex last_index;
  };

  // The log holds the entries after start_index.
  struct LogRange {
    LogIndex start_index;
    LogIndex last_index;
  };

  void AskNextVoter();
  void HandleResponse(const std::string& address, const Result<std::string>& response);
  Status CheckRemainingEngines() const;
  bool CanLogsContinueEngine(LogIndex last_index) const;
  Status CheckOutdatedEngineIsRedundant() const;
  Result<std::string> AnswerRequest() const;

  NodeContext& context_;
  const std::shared_ptr<StoppableExecutor> executor_;
  const std::function<std::shared_ptr<Pipeline>()> get_pipeline_;
  std::set<std::string> remaining_addresses_;
  size_t required_engine_count_ = 0;
  std::optional<OutdatedEngine> outdated_engine_;          // Of the running request.
  std::map<std::string, LogIndex> intact_engine_indexes_;  // By address.
  std::map<std::string, LogRange> log_ranges_;             // By address.
  LogIndex highest_log_start_index_{};
  StatusCallback callback_;  // Set while a request runs.
};

}  // namespace tallydb
