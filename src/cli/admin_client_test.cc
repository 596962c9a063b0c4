#include "cli/admin_client.h"

#include <gtest/gtest.h>

namespace tallydb::cli {
namespace {

TEST(AdminClientTest, LagOfTheFirstReleaseIsKnownOnlyIfThePrimaryListsTheNodeAsActive) {
  std::vector<Result<NodeReport>> reports = {
      NodeReport{.version = "0.1.0", .node_id = 1}, NodeReport{.version = "0.1.0", .node_id = 2},
      NodeReport{.version = "0.2.0", .node_id = 3},
      NodeReport{.version = "0.1.0",
                 .role = std::string(kPrimaryRoleName),
                 .members = {{.node_id = 1}, {.node_id = 2, .is_active = true}}}};

  MarkUnconfirmedLags(reports);
  for (const Result<NodeReport>& report : reports)
    EXPECT_EQ(report->is_apply_lag_known, report->node_id != 1) << report->node_id;

  reports.pop_back();
  MarkUnconfirmedLags(reports);
  EXPECT_FALSE(reports[1]->is_apply_lag_known);
}

}  // namespace
}  // namespace tallydb::cli
