#pragma once

// The publication, the slot, the role and the subscription of one direction of a migration. The
// command creates and drops each on its own side, so no removal needs a connection between the
// servers. Each function can be repeated.

#include "cli/migration_schema.h"

namespace tallydb::cli {

// Returns the tables that `table_clauses` select, as in FOR TABLE, sorted by name. Changes nothing.
Result<std::vector<RecordedTable>> ResolveTableClauses(MigrationSide& side,
                                                       const std::vector<std::string>& clauses);
// Returns the text after FOR that selects `tables`.
std::string FormatTableSelection(bool are_all_tables, const std::vector<RecordedTable>& tables);
// Returns a record with the tables and the text of the migration's publication, or nullopt if there
// is none. Fails unless it has all their changes.
Result<std::optional<MigrationRecord>> FetchPublication(MigrationSide& side);
// Creates the publication of the migrated tables, or checks that it has not changed since.
Status PreparePublication(const SideSchema& schema);
Status DropPublication(MigrationSide& side);

// Fails if `side` has a publication, a slot or a subscription with the name of the migration.
Status CheckReplicationNames(MigrationSide& side);
Result<bool> HasSlot(MigrationSide& side);
// Fails unless `side` can create a slot now. Waits as CreateSlot does.
Status ProbeSlotCreation(MigrationSide& side);
// Fails unless the server of `subscriber` can connect to `publisher` with a role that it does not
// have yet.
Status ProbeConnection(MigrationSide& subscriber, MigrationSide& publisher);

// Replaces the slot. Waits for the open transactions of the server, up to the statement timeout.
Status CreateSlot(MigrationSide& publisher);
// Creates a disabled subscription without a slot. It logs in with a new role and a random password.
// With a `copy_worker_count`, it will first copy the rows.
Status CreateSubscription(MigrationSide& subscriber, const SideSchema& published_schema,
                          std::optional<int> copy_worker_count);
// PostgreSQL 15 runs the functions of the tables as the owner of the subscription. This gives that
// to a new role with the privileges of the tables' owners, unless all of these are superusers.
Status RestrictSubscription(MigrationSide& subscriber);
// Returns the migrated tables of whose owner that role is no member, or none if there is no role.
std::set<sql::Oid> ListTablesWithoutApplierMembership(const SideSchema& schema);
// Returns the name of that role, and of the event trigger that refuses its DDL.
std::string FormatApplierRoleName(const MigrationSide& side, std::string_view migration_name);
// Gives the subscription the slot of `publisher`, and enables it.
Status EnableSubscription(MigrationSide& subscriber, MigrationSide& publisher);
// Takes from the role what only the copy has needed.
Status RestrictRole(MigrationSide& publisher);
// `keeps_role` leaves the role of RestrictSubscription to a later call.
Status DropSubscription(MigrationSide& subscriber, bool keeps_role = false);
Status DropSlotAndRole(MigrationSide& publisher);

Result<bool> HasSubscription(MigrationSide& subscriber);
// Fails if the subscription has another publisher. False if there is none, or it has no slot.
Result<bool> IsSubscribedTo(MigrationSide& subscriber, const MigrationSide& publisher);
// False if `subscriber` can never catch up with `publisher`. Its subscription can be disabled.
Result<bool> CanStreamContinue(MigrationSide& publisher, MigrationSide& subscriber);
// A restored group refuses a position that its slot has not sent, also after its log has passed it,
// and PostgreSQL then retries forever. Waits for some retries, unless `timeout` is too short.
Result<bool> IsStreamRefused(MigrationSide& publisher, MigrationSide& subscriber, Duration timeout);
// Fails if the subscription is disabled.
Status CheckSubscription(MigrationSide& subscriber);
// Ends the pause that an interrupted comparison has left.
Status ResumeSubscription(MigrationSide& subscriber);
// Repeats the transaction `script` after a deadlock, as with a worker that applies a TRUNCATE.
Status RunSubscriptionDdl(MigrationSide& subscriber, std::string_view script);
// Returns how often the workers of a PostgreSQL subscription have failed, which then start again.
Result<int64_t> CountSubscriptionErrors(MigrationSide& subscriber);
// Returns a subquery for the OID of the subscription. PostgreSQL's catalogs list all databases.
std::string FormatSubscriptionOid(const MigrationSide& subscriber);
// Waits until `subscriber` has applied the earlier commits of `publisher`.
Status WaitForCommits(MigrationSide& subscriber, MigrationSide& publisher, Duration timeout);
Status WaitForPosition(MigrationSide& subscriber, std::string_view lsn, Duration timeout);

}  // namespace tallydb::cli
