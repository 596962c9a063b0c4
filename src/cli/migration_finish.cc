#include "cli/migration_fence.h"
#include "cli/migration_foreign_keys.h"
#include "cli/migration_pairing.h"
#include "cli/migration_replication.h"
#include "cli/migration_sequences.h"
#include "cli/migration_steps.h"

namespace tallydb::cli {
namespace {

// Whether `side` has a record of a migration with `other`, which can have lost its own.
bool HasRecordWith(const MigrationSide& side, const MigrationSide& other) {
  return AreSidesPaired(side, other) || side.GetRecord().peer_database_id == other.GetDatabaseId();
}

Status DropReplication(MigrationSide& side) {
  RETURN_IF_ERROR(DropSubscription(side));
  RETURN_IF_ERROR(DropSlotAndRole(side));
  return DropPublication(side);
}

// The record goes last.
Status RemoveMigration(MigrationSide& publisher) {
  RETURN_IF_ERROR(DropReplication(publisher));
  RETURN_IF_ERROR(DropMigrationTriggers(publisher));
  return publisher.RunTableScripts(
      {fmt::format(R"(DROP SCHEMA "{}" CASCADE;)", publisher.GetName())});
}

Status PrintCleanupScript(MigrationSide& follower) {
  const MigrationRecord& record = follower.GetRecord();
  ASSIGN_OR_RETURN(SideSchema schema, SideSchema::Fetch(follower));
  schema.SelectTables(record.are_all_tables, record.tables);
  ASSIGN_OR_RETURN(const std::string removal, FormatRowRemoval(schema));
  ASSIGN_OR_RETURN(const std::string restoration, FormatSequenceRestoration(follower));
  // The other side has the same tables, so the script first checks where it runs.
  fmt::print(
      "-- These statements remove the outdated ones from the {0}:\n"
      "BEGIN ISOLATION LEVEL READ COMMITTED;\n"
      "SET LOCAL client_encoding = 'UTF8'; SET LOCAL row_security = off;\n"
      "SET LOCAL client_min_messages = warning;\n"
      "DO $$BEGIN PERFORM FROM pg_namespace WHERE nspname = '{1}' AND obj_description(oid, "
      "'pg_namespace')::jsonb @> '{{\"id\": \"{2}\", \"state\": \"finished\"}}';\n"
      "IF NOT FOUND THEN RAISE 'this database is not the old side of migration \"{1}\"'; END IF; "
      "END$$;\n{3}\n{4}{5}DROP SCHEMA \"{1}\" CASCADE;\nCOMMIT;\n",
      follower.GetLabel(), follower.GetName(), record.id, FormatFenceOpening(follower), removal,
      restoration);
  return {};
}

Status FinishDirection(MigrationSide& publisher, MigrationSide& follower) {
  const bool has_follower_record = HasRecordWith(follower, publisher);
  // The publisher can already be a side of another migration with this name.
  const bool has_publisher_record =
      AreSidesPaired(publisher, follower) ||
      (HasRecordWith(publisher, follower) && publisher.GetState() == MigrationState::kActive);
  if (has_publisher_record) RETURN_IF_ERROR(CancelCutover(publisher));
  if (has_follower_record) {
    RETURN_IF_ERROR(follower.StoreState(MigrationState::kFinished));
    RETURN_IF_ERROR(DropReplication(follower));
    RETURN_IF_ERROR(RestoreDeferredChecks(follower));
  }
  if (has_publisher_record) RETURN_IF_ERROR(RemoveMigration(publisher));
  fmt::print("-- The {} has the current rows.\n", publisher.GetLabel());
  if (has_follower_record && follower.GetRecord().peer_database_id != publisher.GetDatabaseId())
    fmt::print("-- It is a copy, however, so the {} can have newer ones.\n", follower.GetLabel());
  return has_follower_record ? PrintCleanupScript(follower) : Status();
}

}  // namespace

Status FinishMigration(MigrationSide& source, MigrationSide& target) {
  const bool are_paired = AreSidesPaired(source, target);
  for (const auto& [publisher, follower] : {std::pair(&source, &target), {&target, &source}}) {
    const bool is_publisher = HasRecordWith(*publisher, *follower) &&
                              (publisher->GetState() == MigrationState::kActive ||
                               (are_paired && publisher->GetState() == MigrationState::kStopped));
    const bool is_follower =
        HasRecordWith(*follower, *publisher) &&
        (follower->GetRecord().IsFollower() || follower->GetState() == MigrationState::kFinished);
    if (are_paired ? is_publisher && is_follower : is_publisher || is_follower)
      return FinishDirection(*publisher, *follower);
  }
  RETURN_IF_ERROR(CheckSidesArePaired(source, target));
  return {StatusCode::kObjectNotInPrerequisiteState, "a cutover is incomplete; repeat it"};
}

}  // namespace tallydb::cli
