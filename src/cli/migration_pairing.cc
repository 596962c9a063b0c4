#include "cli/migration_pairing.h"

#include <absl/strings/escaping.h>

#include "base/scram.h"
#include "cli/migration_checks.h"
#include "cli/migration_fence.h"
#include "cli/migration_replication.h"

namespace tallydb::cli {
namespace {

bool HasLegacyRecord(const MigrationSide& side) {
  return side.GetState() != MigrationState::kNone && side.GetRecord().id.empty();
}

// Returns the state of `publisher` in the current protocol, or kNone if the states do not fit.
MigrationState TranslateLegacyState(const MigrationSide& publisher, const MigrationSide& follower,
                                    bool is_subscribed) {
  const MigrationState state = publisher.GetState();
  if (state == MigrationState::kSynchronized)  // The cutover to it has dropped its subscription.
    return follower.GetState() == MigrationState::kPassive ? state : MigrationState::kNone;
  if (!is_subscribed || state == MigrationState::kFinished ||
      !(follower.GetRecord().IsFollower() || follower.GetState() == MigrationState::kFinished))
    return MigrationState::kNone;
  return state == MigrationState::kPassive || state == MigrationState::kStopped
             ? MigrationState::kStopped
             : MigrationState::kActive;
}

// Release 0.4.0 doubled the backslashes of a filter that it copied from a PostgreSQL database with
// standard_conforming_strings = off. That database, on either side by now, still has the original.
Status CheckLegacyFilters(const MigrationSide& publisher, MigrationSide& follower,
                          const MigrationRecord& record) {
  if (publisher.IsTallyDb() && follower.IsTallyDb()) return {};
  ASSIGN_OR_RETURN(const auto original, FetchPublication(follower));
  if (!original) return {};
  for (const RecordedTable& table : record.tables) {
    if (table.row_filter.empty()) continue;
    const auto entry =
        std::ranges::find(original->tables, table.FormatName(), &RecordedTable::FormatName);
    if (entry == original->tables.end() ||
        std::ranges::count(entry->row_filter, '\\') == std::ranges::count(table.row_filter, '\\'))
      continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "release 0.4.0 has changed the row filter of table {0}: the {1} has {2}, and "
                     "the {3} has {4}. The {3} can lack writes, so do not cut over to it; run "
                     "`migrate finish` with the executable of 0.4.0",
                     table.FormatName(), publisher.GetLabel(), table.row_filter,
                     follower.GetLabel(), entry->row_filter);
  }
  return {};
}

// The tables get no version, so the next cutover compares their rows.
Status StoreAdoptedRecord(MigrationSide& side, const MigrationSide& other, MigrationRecord record) {
  ASSIGN_OR_RETURN(const auto published, FetchPublication(side));
  const bool has_same_tables =
      published && published->are_all_tables == record.are_all_tables &&
      (record.are_all_tables ||
       std::ranges::equal(published->tables, record.tables, {}, &RecordedTable::FormatName,
                          &RecordedTable::FormatName));
  record.publication = has_same_tables ? published->publication : "";
  record.database_id = side.GetDatabaseId();
  record.peer_database_id = other.GetDatabaseId();
  ASSIGN_OR_RETURN(SideSchema schema, SideSchema::Fetch(side));
  schema.SelectTables(record.are_all_tables, record.tables);
  // The triggers need the function `is_refused`, and the follower's record must come last.
  const bool is_complete = other.GetRecord().id == record.id;
  MigrationRecord first_record = record;
  if (is_complete) first_record.id.clear();
  RETURN_IF_ERROR(side.StoreRecord(first_record));
  if (record.state != MigrationState::kActive) RETURN_IF_ERROR(CreateFence(schema));
  RETURN_IF_ERROR(CreateTruncationGuards(schema));
  return is_complete ? side.StoreRecord(std::move(record)) : Status();
}

Status AdoptDirection(MigrationSide& publisher, MigrationSide& follower, MigrationRecord record,
                      bool is_subscribed) {
  // That release has let PostgreSQL disable the subscription after a lost connection.
  if (is_subscribed && !follower.IsTallyDb())
    RETURN_IF_ERROR(follower.RunQuery(fmt::format(
        R"(ALTER SUBSCRIPTION "{0}" SET (disable_on_error = false); ALTER SUBSCRIPTION "{0}" ENABLE)",
        follower.GetName())));
  record.id = GenerateMigrationId();
  // That release has not stored which side this was. Only the target can have wider types.
  ASSIGN_OR_RETURN(SideSchema published, SideSchema::Fetch(publisher));
  ASSIGN_OR_RETURN(SideSchema subscribed, SideSchema::Fetch(follower));
  for (SideSchema* schema : {&published, &subscribed}) schema->SelectTables(false, record.tables);
  const bool can_be_origin = CanStoreTables(published, subscribed);
  record.is_origin =
      can_be_origin != CanStoreTables(subscribed, published) ? can_be_origin : follower.IsTallyDb();
  RETURN_IF_ERROR(StoreAdoptedRecord(publisher, follower, record));
  record.state = follower.GetState();
  record.is_origin = !record.is_origin;
  RETURN_IF_ERROR(StoreAdoptedRecord(follower, publisher, record));
  return is_subscribed ? RestrictSubscription(follower) : Status();
}

}  // namespace

std::string GenerateMigrationId() { return absl::BytesToHexString(GenerateRandomBytes(16)); }

bool AreSidesPaired(const MigrationSide& source, const MigrationSide& target) {
  return !source.GetRecord().id.empty() && source.GetRecord().id == target.GetRecord().id &&
         source.GetRecord().is_origin != target.GetRecord().is_origin;
}

void DetectRestoredSide(MigrationSide& source, MigrationSide& target) {
  if (!AreSidesPaired(source, target)) return;
  for (const auto& [side, other] : {std::pair(&source, &target), {&target, &source}}) {
    // An interrupted cutover can leave its source with the previous count.
    const bool can_lag = side->GetRecord().IsFenced() &&
                         side->GetState() != MigrationState::kStopped &&
                         (other->GetState() == MigrationState::kActive ||
                          other->GetState() == MigrationState::kStopped);
    if (side->GetRecord().cutover_count + (can_lag ? 1 : 0) < other->GetRecord().cutover_count)
      side->MarkOutdated();
  }
}

Status CheckSidesArePaired(MigrationSide& source, MigrationSide& target) {
  if (!AreSidesPaired(source, target)) {
    // These name the other server of a side.
    RETURN_IF_ERROR(IsSubscribedTo(target, source).GetStatus());
    RETURN_IF_ERROR(IsSubscribedTo(source, target).GetStatus());
    return MakeError(StatusCode::kUndefinedObject,
                     "no migration \"{}\" is running between the two sides", source.GetName());
  }
  for (const MigrationSide* side : {&source, &target}) {
    if (side->IsOutdated())
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the {} is a copy of the database of migration \"{}\" from before its last "
                       "cutover; finish the migration, which makes that side refuse writes",
                       side->GetLabel(), side->GetName());
    if (!side->IsCopy()) continue;
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the {} is a copy of the database of migration \"{}\": database_id={}, "
                     "expected {}; name the original, or finish the migration and start it again",
                     side->GetLabel(), side->GetName(), side->GetDatabaseId(),
                     side->GetRecord().database_id);
  }
  return {};
}

bool IsLegacyMigration(const MigrationSide& source, const MigrationSide& target) {
  return HasLegacyRecord(source) || HasLegacyRecord(target);
}

Status AdoptLegacyMigration(MigrationSide& source, MigrationSide& target) {
  if (!IsLegacyMigration(source, target)) return {};
  for (const auto& [publisher, follower] : {std::pair(&source, &target), {&target, &source}}) {
    ASSIGN_OR_RETURN(const bool is_subscribed, IsSubscribedTo(*follower, *publisher));
    ASSIGN_OR_RETURN(const bool is_reversed, IsSubscribedTo(*publisher, *follower));
    const MigrationState state = TranslateLegacyState(*publisher, *follower, is_subscribed);
    const std::string& peer_id = publisher->GetRecord().peer_database_id;
    if (state == MigrationState::kNone || is_reversed || !HasLegacyRecord(*follower) ||
        (!peer_id.empty() && peer_id != follower->GetDatabaseId()))
      continue;
    ASSIGN_OR_RETURN(auto record, FetchPublication(*publisher));
    if (!record) continue;
    RETURN_IF_ERROR(CheckLegacyFilters(*publisher, *follower, *record));
    record->state = state;
    Status status = AdoptDirection(*publisher, *follower, *std::move(record), is_subscribed);
    if (status.GetCode() != StatusCode::kLockNotAvailable) return status;
    return MakeError(status.GetCode(),
                     "cannot replace the triggers of a migration of release 0.4.0; if it is still "
                     "copying, complete `migrate start` with that release first: {}",
                     status.GetMessage());
  }
  return MakeError(
      StatusCode::kObjectNotInPrerequisiteState,
      "the {0} has a schema \"{1}\" of release 0.4.0, but neither side follows the other. Complete "
      "that migration with the executable of 0.4.0, or choose another --name",
      (HasLegacyRecord(source) ? source : target).GetLabel(), source.GetName());
}

}  // namespace tallydb::cli
