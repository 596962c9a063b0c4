#include "replication/membership/failure_tolerance.h"

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "replication/membership/membership_change.h"

namespace tallydb {
namespace {

// '-' means no zone, and upper case a log-only voter.
Member MakeZonedVoter(size_t id, char zone) {
  return {.id = NodeId{id},
          .peer_address = std::to_string(id),
          .zone = std::string(zone == '-' ? 0 : 1, static_cast<char>(std::tolower(zone))),
          .is_log_only = std::isupper(zone) != 0};
}

Membership MakeZonedMembership(std::string_view zones) {
  Membership membership;
  for (const char zone : zones)
    membership.members.push_back(MakeZonedVoter(membership.members.size() + 1, zone));
  return membership;
}

// `states` has one letter for each voter: healthy, down, lost entries, unconfirmed, rebuilding,
// apply backlog ('a'), log backlog ('b') or low space ('s'). Returns the machine count and the
// tolerated zones.
std::string DescribeTolerance(const Membership& membership, std::string_view states) {
  std::vector<ReplicaStatus> voters;
  for (const char state : states) {
    voters.push_back({.member = membership.members[voters.size()],
                      .apply_progress = {.is_rebuilding = state == 'r'},
                      .is_active = state != 'd',
                      .has_lost_entries = state == 'l',
                      .has_caught_up = true,
                      .is_confirmed = state != 'u',
                      .has_apply_backlog = state == 'a',
                      .has_log_backlog = state == 'b',
                      .is_disk_space_low = state == 's'});
  }
  const FailureTolerance tolerance = ComputeFailureTolerance(membership, voters);
  return fmt::format("{}:{}", tolerance.machine_count, fmt::join(tolerance.tolerated_zones, ""));
}

std::string GetLayoutChangeError(std::string_view current, std::string_view target) {
  return std::string(
      CheckZoneLayoutChange(MakeZonedMembership(current), MakeZonedMembership(target))
          .GetMessage());
}

// Voter 0 is the primary, and voter 1 does not reach `unreachable_indexes`.
TEST(FailureToleranceTest, CountsLinksThatOnlyAnElectionNeeds) {
  for (const auto& [zones, unreachable_indexes, expected] :
       {std::tuple<std::string_view, std::vector<size_t>, std::string_view>{"abcd", {2}, "0:bcd"},
        {"abcabc", {2}, "1:bc"},
        {"abcabc", {3}, "1:abc"},
        {"abcabc", {2, 3, 4, 5}, "1:bc"}}) {
    const Membership membership = MakeZonedMembership(zones);
    std::vector<ReplicaStatus> voters;
    voters.reserve(membership.members.size());
    for (const Member& member : membership.members) {
      voters.push_back(
          {.member = member, .is_active = true, .has_caught_up = true, .is_confirmed = true});
    }
    voters[0].is_primary = true;
    for (const size_t index : unreachable_indexes)
      voters[1].unreachable_voter_ids.push_back(voters[index].member.id);
    const FailureTolerance tolerance = ComputeFailureTolerance(membership, voters);
    EXPECT_EQ(
        fmt::format("{}:{}", tolerance.machine_count, fmt::join(tolerance.tolerated_zones, "")),
        expected);
    EXPECT_EQ(tolerance.causes.size(), unreachable_indexes.size());
  }
}

TEST(FailureToleranceTest, CountsMachinesAndZones) {
  for (const auto& [zones, states, expected] :
       {std::tuple{"a", "h", "0:"},    {"----", "hhhh", "1:"},      {"abca", "hhhh", "1:bc"},
        {"abcabc", "hhhhhh", "2:abc"}, {"abcab-", "hhhhhh", "2:c"}, {"abcabc", "hdhhhh", "1:b"},
        {"abcabc", "hlhhhh", "1:b"},   {"abcabc", "hbhhhh", "1:b"}, {"abcabc", "hshhhh", "1:b"},
        {"abcabc", "hahhhh", "1:b"},   {"abcabc", "hddhhh", "0:"},  {"abcabc", "uuuuuu", "2:abc"},
        {"abcaBC", "hhhhrr", "2:abc"}, {"abcaBC", "hrhhrr", "1:b"}, {"abc", "hhh", "1:abc"},
        {"abc", "hhu", "0:c"},         {"abcab", "hhhhu", "1:bc"},  {"abc", "hhr", "0:c"},
        {"abcabc", "hrhhhh", "2:abc"}, {"abcabc", "hrrhhh", "1:bc"}}) {
    EXPECT_EQ(DescribeTolerance(MakeZonedMembership(zones), states), expected)
        << zones << " " << states;
  }
}

TEST(FailureToleranceTest, JointMembershipNeedsBothSets) {
  Membership membership = MakeZonedMembership("abcab");
  membership.former_voter_ids = MakeZonedMembership("abca").ListVoterIds();
  EXPECT_EQ(DescribeTolerance(membership, "hhhhh"), "1:bc");
}

TEST(FailureToleranceTest, RefusesOnlyChangesThatLoseTolerance) {
  using ::testing::HasSubstr;
  EXPECT_EQ(GetLayoutChangeError("-----", "----"), "");
  EXPECT_EQ(GetLayoutChangeError("------", "abcabc"), "");
  EXPECT_EQ(GetLayoutChangeError("abcabc", "abcab"), "");
  EXPECT_EQ(GetLayoutChangeError("abca", "abca"), "");
  EXPECT_EQ(GetLayoutChangeError("a", "ab"), "");
  EXPECT_THAT(GetLayoutChangeError("----", "abca"), HasSubstr("\"a\", which has 2 of the 4"));
  EXPECT_THAT(GetLayoutChangeError("abca", "abcb"), HasSubstr("\"b\""));
  EXPECT_THAT(GetLayoutChangeError("abc", "ddd"), HasSubstr("\"d\""));
  EXPECT_THAT(GetLayoutChangeError("aabc", "aaxx"), HasSubstr("\"x\""));
  EXPECT_EQ(GetLayoutChangeError("aabc", "xxbc"), "");
  EXPECT_THAT(GetLayoutChangeError("abcde", "abcd"), HasSubstr("from 2 to 1"));
  EXPECT_THAT(GetLayoutChangeError("abcd", "abcd-"), HasSubstr("no zone"));
}

TEST(FailureToleranceTest, CountsReplacementInPlaceOfItsPredecessor) {
  const Membership current = MakeZonedMembership("abcabc");
  for (const char zone : {'a', 'c'}) {
    Member successor = MakeZonedVoter(7, zone);
    successor.predecessor_id = NodeId{6};
    const Membership target = GetValueOrAbort(MakeMembershipWith(current, successor, NodeId{1}));
    EXPECT_EQ(CheckZoneLayoutChange(current, target).IsOk(), zone == 'c');
  }
}

TEST(FailureToleranceTest, LogOnlyNodeDoesNotReplaceFullVoter) {
  EXPECT_EQ(GetLayoutChangeError("abca", "abcaB"), "");
  EXPECT_THAT(GetLayoutChangeError("abcaBC", "abcABC"), ::testing::HasSubstr("from 4 to 3"));
  Member successor = MakeZonedVoter(7, 'C');
  successor.predecessor_id = NodeId{3};
  for (const auto& [zones, is_possible] : {std::pair{"abcaBC", true}, {"abcABC", false}}) {
    const Membership current = MakeZonedMembership(zones);
    const Membership target = GetValueOrAbort(MakeMembershipWith(current, successor, NodeId{1}));
    EXPECT_EQ(CheckPlannedFullVoterCount(target).IsOk(), is_possible);
    for (const auto& [address, role] :
         {std::pair{"3", MemberRole::kNonVoter}, {"6", MemberRole::kJoiningVoter}}) {
      const Member erased{.id = NodeId{7}, .peer_address = address, .is_log_only = true};
      EXPECT_EQ(
          GetValueOrAbort(MakeMembershipForJoin(current, erased, NodeId{1})).members.back().role,
          role);
    }
  }
}

TEST(FailureToleranceTest, CopyDoesNotLeaveDuringSeedOfVoter) {
  const Membership membership = MakeZonedMembership("----");
  const Membership target =
      GetValueOrAbort(MakeMembershipWithout(membership, NodeId{2}, NodeId{1}));
  std::vector<ReplicaStatus> replicas;
  for (const Member& member : std::span(membership.members).subspan(1))
    replicas.push_back({.member = member, .is_active = true});
  EXPECT_TRUE(CheckNoCopyLeavesDuringSeed(target, replicas).IsOk());
  replicas.back().is_active = false;
  EXPECT_EQ(CheckNoCopyLeavesDuringSeed(target, replicas).GetCode(), StatusCode::kCheckViolation);
  replicas.back().fitness = NodeFitness::kFit;
  EXPECT_TRUE(CheckNoCopyLeavesDuringSeed(target, replicas).IsOk());
  replicas.back().apply_progress.is_rebuilding = true;
  EXPECT_EQ(CheckNoCopyLeavesDuringSeed(target, replicas).GetCode(), StatusCode::kCheckViolation);
  replicas.front().is_active = false;
  EXPECT_TRUE(CheckNoCopyLeavesDuringSeed(target, replicas).IsOk());
}

TEST(FailureToleranceTest, LogOnlyNodeIsAdmittedOnlyAfterThreeFullNodes) {
  const Member member{.id = NodeId{7}, .peer_address = "7", .is_log_only = true};
  EXPECT_FALSE(MakeMembershipForJoin(MakeZonedMembership("--"), member, NodeId{1}).IsOk());
  EXPECT_EQ(GetValueOrAbort(MakeMembershipForJoin(MakeZonedMembership("---"), member, NodeId{1}))
                .members.back()
                .role,
            MemberRole::kJoiningVoter);
}

TEST(FailureToleranceTest, JoinKeepsTheTolerance) {
  Membership current = MakeZonedMembership("abc");
  const auto admit_member = [&](const Member& member) {
    return GetValueOrAbort(MakeMembershipForJoin(current, member, NodeId{1})).members.back();
  };
  EXPECT_EQ(admit_member(MakeZonedVoter(4, 'a')).role, MemberRole::kNonVoter);
  EXPECT_EQ(admit_member(MakeZonedVoter(4, 'd')).role, MemberRole::kJoiningVoter);
  EXPECT_EQ(admit_member({.id = NodeId{4}, .peer_address = "3"}).zone, "c");
  EXPECT_EQ(admit_member({.id = NodeId{4}, .peer_address = "3", .zone = "a"}).role,
            MemberRole::kJoiningVoter);
  current = MakeZonedMembership("---");
  current.group_format = GroupFormat::kVersion3;
  EXPECT_EQ(admit_member(MakeZonedVoter(4, 'a')).zone, "");
}

}  // namespace
}  // namespace tallydb
