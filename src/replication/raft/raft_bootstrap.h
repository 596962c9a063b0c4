#pragma once

#include <map>
#include <string>

#include "replication/raft/raft_context.h"

namespace tallydb {

// Founds a group of this node and the voters at its join addresses, once every node there has
// reported an empty log to this process. A founder whose disk was erased gets no such report from
// the nodes that hold the group's data, and joins them under its new identity.
class RaftBootstrap {
 public:
  explicit RaftBootstrap(RaftContext& context) : context_(context), request_time_(context.now) {}

  MonotonicTime GetDeadline() const { return IsBootstrapping() ? request_time_ : kNoDeadline; }
  void HandleTimer();
  // Every node answers this, not only a founder.
  void HandleRequest(const wire::Message& message);
  Status HandleResponse(const wire::Message& message);
  // Why the zones of the voters prevent the founding, or empty.
  std::string DescribeRefusal() const { return IsBootstrapping() ? refusal_ : ""; }

 private:
  bool HasEmptyLog() const { return context_.log.GetLastIndex() == LogIndex{}; }
  bool IsBootstrapping() const { return context_.GetState().is_bootstrap_node && HasEmptyLog(); }

  RaftContext& context_;
  MonotonicTime request_time_;
  std::map<std::string, Member> empty_nodes_;  // By join address.
  std::string refusal_;
};

}  // namespace tallydb
