#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/group_format.h"
#include "cli/topology.h"
#include "transaction/types.h"

namespace tallydb::cli {

struct ReconciliationOptions {
  // True: a gid is FORMAT_GLOBALID_BRANCH, as pgJDBC writes an XA id. False: all branches of a
  // payment have one gid.
  bool matches_xa_ids = false;
  bool has_only_plain_gids = false;  // No gid is an XA id, whatever its form.
  bool checks_only_open_payments = false;
  bool commits_branches = false;
  bool rolls_back_branches = false;
  // The operator's filter: a payment with an older prepare is only reported. No decision depends
  // on it for its safety.
  std::optional<Duration> maximum_age;
  // If not empty, every role with which a coordinator prepares a branch.
  std::vector<std::string> coordinator_roles;
  // The operator states that no group has run release 0.1.0, which deleted outcomes without a
  // trace.
  bool trusts_upgraded_groups = false;
  Duration timeout{};
};

struct PaymentBranch {
  size_t group_index = 0;
  std::string gid;
  std::optional<Decision> decision;  // Empty while it is prepared.
  WallTime time;                     // Of the decision, or else of the prepare.
  std::string owner;                 // Empty if the outcome belongs to every role.
  bool is_role_rollback = false;     // Of an unknown gid; it binds only the role that sent it.
  uint64_t transaction_id = 0;       // Of the prepare. Zero after the decision.
  GroupFormat record_format{};       // Of the prepare.
};

enum class PaymentState : uint8_t {
  kUndecided,
  kPartlyCommitted,
  kPartlyRolledBack,
  kOppositeDecisions,
  kTooOld,
  // A committed branch may or may not belong to the payment.
  kCommittedByOtherRole,
  kCommittedWithOtherGid
};

struct PaymentReport {
  std::vector<PaymentBranch> branches;  // As they were found.
  PaymentState state = PaymentState::kUndecided;
  std::optional<Decision> applied_decision;
};

// Returns the payments that have a prepared branch or opposite decisions.
Result<std::vector<PaymentReport>> ReconcileFleet(const Topology& topology,
                                                  const ReconciliationOptions& options);

}  // namespace tallydb::cli
