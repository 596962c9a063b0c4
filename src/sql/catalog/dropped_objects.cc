#include "sql/catalog/dropped_objects.h"

#include <algorithm>

#include "sql/catalog/catalog_codec.h"
#include "sql/catalog/sequence_allocator.h"
#include "transaction/engine_reads.h"

namespace tallydb::sql {
namespace {

// A transaction deletes at most this many expired records more than it writes.
constexpr size_t kExtraDeletionCount = 64;

// A key is this prefix, the object identifier and the column number.
std::string MakeDropTimePrefix(WallTime drop_time) {
  const int64_t seconds = drop_time.time_since_epoch() / std::chrono::seconds(1);
  std::string key = MakeKey(kDroppedObjectKeyspace);
  AppendBigEndian(key, static_cast<uint64_t>(std::max<int64_t>(seconds, 0)));
  return key;
}

Status DeleteExpiredRecords(StatementScope& statement, WallTime now, size_t maximum_count) {
  ASSIGN_OR_RETURN(const auto view, statement.GetConnection().GetPublishedView());
  const auto cursor = view->snapshot->OpenCursor(
      {MakeKey(kDroppedObjectKeyspace), MakeDropTimePrefix(now - kDroppedObjectRetention)},
      ScanDirection::kForward);
  // A prepared transaction can hold the lock of a record that it deletes.
  const RowLockRequest request{.mode = RowLockMode::kUpdate,
                               .wait_policy = WaitPolicy::kSkipLocked,
                               .check_snapshot = false};
  std::string unused_value;
  for (size_t deleted_count = 0; deleted_count < maximum_count;) {
    ASSIGN_OR_RETURN(const bool has_record, AdvanceEngineCursor(*cursor));
    if (!has_record) break;
    ASSIGN_OR_RETURN(const LockedRowState state,
                     statement.GetRowLocker().LockRow(cursor->GetKey(), request, unused_value));
    if (state != LockedRowState::kPresent) continue;
    RETURN_IF_ERROR(statement.Delete(cursor->GetKey()));
    ++deleted_count;
  }
  return MakeOkStatus();
}

}  // namespace

bool IsTemporaryObject(const Catalog& catalog, const CatalogObject& object) {
  return catalog.IsTemporarySchema(GetObjectSchemaId(object)) ||
         catalog.IsTemporarySchema(GetObjectId(object));
}

bool HasRenumberedColumns(const Table& old_table, const Table& new_table) {
  return old_table.keyspace == new_table.keyspace && old_table.row_layout != new_table.row_layout;
}

void CollectDroppedObjects(const std::shared_ptr<const CatalogObject>& old_object,
                           const CatalogObject* new_object, DroppedObjects& objects) {
  if (new_object == nullptr) objects[{GetObjectId(*old_object)}] = old_object;
  const Table* old_table = std::get_if<Table>(old_object.get());
  const Table* new_table = std::get_if<Table>(new_object);
  if (old_table == nullptr || new_table == nullptr || old_table == new_table ||
      HasRenumberedColumns(*old_table, *new_table))
    return;
  const size_t column_count = std::min(old_table->columns.size(), new_table->columns.size());
  for (size_t index = 0; index < column_count; ++index) {
    const Column& column = old_table->columns[index];
    if (column.is_dropped || !new_table->columns[index].is_dropped) continue;
    objects[{old_table->id, static_cast<uint16_t>(index + 1)}] =
        std::make_shared<const CatalogObject>(Table{.id = old_table->id, .columns = {column}});
  }
}

Status WriteDroppedObjects(StatementScope& statement, const DroppedObjects& objects, WallTime now) {
  if (objects.empty()) return MakeOkStatus();
  std::string unused_value;
  for (const auto& [id, object] : objects) {
    std::string key = MakeDropTimePrefix(now);
    AppendBigEndian(key, id.object_id);
    AppendBigEndian(key, id.column_number);
    RETURN_IF_ERROR(LockSystemRow(statement, key, unused_value).GetStatus());
    RETURN_IF_ERROR(statement.Put(key, EncodeCatalogObject(*object)));
  }
  return DeleteExpiredRecords(statement, now, objects.size() + kExtraDeletionCount);
}

Result<DroppedObjects> ReadDroppedObjects(const EngineSnapshot& snapshot,
                                          std::set<DroppedObjectId> ids) {
  DroppedObjects objects;
  const auto cursor =
      snapshot.OpenCursor(MakeKeyspaceRange(kDroppedObjectKeyspace), ScanDirection::kBackward);
  while (!ids.empty()) {
    ASSIGN_OR_RETURN(const bool has_record, AdvanceEngineCursor(*cursor));
    if (!has_record) break;
    YieldIfTimeSliceExpired();
    ByteReader key_reader(cursor->GetKey());
    key_reader.ReadBytes(kKeyspacePrefixSizeBytes + sizeof(uint64_t));
    const DroppedObjectId id{key_reader.ReadBigEndian<ObjectId>(),
                             key_reader.ReadBigEndian<uint16_t>()};
    if (ids.erase(id) == 0) continue;
    ASSIGN_OR_RETURN(CatalogObject object, DecodeCatalogObject(cursor->GetValue()));
    objects[id] = std::make_shared<const CatalogObject>(std::move(object));
  }
  return objects;
}

}  // namespace tallydb::sql
