#include "sql/catalog/dropped_objects.h"

#include <gmock/gmock.h>

#include "base/testing/status_assertions.h"
#include "sql/catalog/latest_access.h"
#include "sql/testing/test_client.h"

namespace tallydb::sql {
namespace {

class DroppedObjectsTest : public testing::Test {
 protected:
  // Returns a connection whose open transaction has written the record of table `id`.
  std::unique_ptr<TransactionConnection> BeginDrop(ObjectId id, Duration elapsed_time) {
    auto connection =
        std::make_unique<TransactionConnection>(manager_, manager_.AllocateConnectionId());
    EXPECT_OK(connection->BeginTransaction(IsolationLevel::kReadCommitted));
    StatementScope statement(*connection);
    EXPECT_OK(statement.Begin({}));
    const DroppedObjects objects = {{{id}, std::make_shared<const CatalogObject>(Table{.id = id})}};
    EXPECT_OK(WriteDroppedObjects(
        statement, objects,
        start_time_ + std::chrono::duration_cast<WallTime::duration>(elapsed_time)));
    return connection;
  }

  std::vector<ObjectId> CommitAndListRecords(TransactionConnection& connection) {
    EXPECT_OK(connection.Commit());
    const auto view = GetValueOrAbort(connection.WaitForDependencies());
    std::vector<ObjectId> ids;
    for (const auto& [id, object] :
         GetValueOrAbort(ReadDroppedObjects(*view->snapshot, {{1}, {2}, {3}, {4}})))
      ids.push_back(GetObjectId(*object));
    return ids;
  }

 private:
  TestNode node_;
  TransactionManager& manager_ = node_.GetStorage().GetManager();
  const WallTime start_time_ = GetSystemWallTime();
};

TEST_F(DroppedObjectsTest, DropDeletesOnlyExpiredRecordsAndWaitsForNoOtherDeletion) {
  constexpr auto kMargin = std::chrono::minutes(1);
  EXPECT_THAT(CommitAndListRecords(*BeginDrop(1, {})), testing::ElementsAre(1));
  EXPECT_THAT(CommitAndListRecords(*BeginDrop(2, kDroppedObjectRetention - kMargin)),
              testing::ElementsAre(1, 2));
  const auto deleter = BeginDrop(3, kDroppedObjectRetention + kMargin);
  EXPECT_THAT(CommitAndListRecords(*BeginDrop(4, kDroppedObjectRetention + kMargin)),
              testing::ElementsAre(1, 2, 4));
  EXPECT_THAT(CommitAndListRecords(*deleter), testing::ElementsAre(2, 3, 4));
}

TEST_F(DroppedObjectsTest, OnlySuperuserUsesObjectWithoutRecord) {
  constexpr ObjectId kAnalystIds[] = {20000};
  constexpr ObjectId kSuperuserIds[] = {kBootstrapRoleId};
  constexpr ObjectId kTableId = 20001;
  constexpr ObjectId kSequenceId = 20002;
  const AccessControl access{.grants = {{kPublicRoleId, kPrivilegeSelect}}};
  Catalog latest;
  latest.Put(Role{.id = kAnalystIds[0], .name = "analyst"});
  latest.Put(Role{.id = kSuperuserIds[0], .name = "administrator", .is_superuser = true});
  const auto snapshot = std::make_shared<Catalog>(latest);
  snapshot->Put(Table{.id = kTableId, .name = "cards", .access = access});
  snapshot->Put(Sequence{.id = kSequenceId, .name = "numbers", .access = access});

  EXPECT_EQ(CheckTableAccessIsUnchanged(*snapshot, {&latest}, kTableId, kAnalystIds).GetCode(),
            StatusCode::kSerializationFailure);
  EXPECT_OK(CheckTableAccessIsUnchanged(*snapshot, {&latest}, kTableId, kSuperuserIds));
  EXPECT_THAT(ApplyLatestAccess(snapshot, {&latest})->FindRelation(kSequenceId).GetAccess().grants,
              testing::IsEmpty());
}

}  // namespace
}  // namespace tallydb::sql
