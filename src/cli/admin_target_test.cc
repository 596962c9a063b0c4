#include "cli/admin_target.h"

#include <gtest/gtest.h>

namespace tallydb::cli {
namespace {

TEST(AdminTargetTest, SelectMemberRefusesAddressThatAnotherMemberHasTaken) {
  const AdminTarget target{.client = *AdminClient::Create(*GenerateGroupCredentials())};
  NodeReport primary{.members = {{.node_id = 1, .peer_address = "host:1"},
                                 {.node_id = 2, .peer_address = "host:1"}}};
  EXPECT_EQ(SelectMember(target, primary, "host:1")->node_id, 1);  // Node 1 was erased.

  primary.members[1].is_address_reassigned = true;
  EXPECT_EQ(SelectMember(target, primary, "host:1").GetStatus().GetCode(),
            StatusCode::kInvalidParameterValue);
  EXPECT_EQ(SelectMember(target, primary, "2")->node_id, 2);
}

}  // namespace
}  // namespace tallydb::cli
