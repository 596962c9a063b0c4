#pragma once

// The operations that replication commands and SQL functions share.

#include "sql/catalog/catalog.h"
#include "sql/publication/replication_slots.h"

namespace tallydb::sql {

Status CheckReplicationPrivilege(const Catalog& catalog, ObjectId role_id);

// Returns the state after which the slot's stream begins. `has_catalog_changes` is true if the
// transaction of `statement` has run DDL.
Result<std::shared_ptr<const ReadView>> CreateSlot(ReplicationSlots& slots,
                                                   StatementScope& statement, std::string_view name,
                                                   std::string_view plugin_name, bool is_temporary,
                                                   bool has_catalog_changes);
Result<ReplicationSlot> AcquireSlot(ReplicationSlots& slots, StatementScope& statement,
                                    std::string_view name, int32_t process_id);
// With `should_wait`, waits while the slot is active.
Status DropSlot(ReplicationSlots& slots, StatementScope& statement, std::string_view name,
                bool should_wait);
// Returns the new confirmed position.
Result<Lsn> AdvanceSlot(ReplicationSlots& slots, StatementScope& statement, std::string_view name,
                        Lsn lsn);

}  // namespace tallydb::sql
