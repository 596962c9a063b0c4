#include "sql/session/apply/row_prefetcher.h"

#include "base/fiber.h"
#include "sql/executor/table_layout.h"
#include "sql/session/apply/pgoutput_decoder.h"
#include "sql/types/text_format.h"
#include "transaction/engine_reads.h"

namespace tallydb::sql {
namespace {

// 40,000 transfers/s with three disk reads of 0.1 ms each need 12.
constexpr int kPrefetchThreadCount = 16;
constexpr size_t kMaximumPrefetchQueueLength = 64;

// The input of these types needs no session.
constexpr TypeId kPrefetchedTypes[] = {TypeId::kInt2,      TypeId::kInt4,       TypeId::kInt8,
                                       TypeId::kNumeric,   TypeId::kText,       TypeId::kVarchar,
                                       TypeId::kBytea,     TypeId::kUuid,       TypeId::kDate,
                                       TypeId::kTimestamp, TypeId::kTimestampTz};

// Sets `key` to that of the local row with `fields`. Returns false if it needs an index lookup.
bool EncodePrefetchedKey(const Catalog& catalog, const Table& table,
                         std::span<const SourceColumn> columns, std::span<const SourceField> fields,
                         EvaluationContext& context, std::string& key) {
  if (!table.primary_key || fields.size() != columns.size()) return false;
  absl::InlinedVector<Value, 16> row(table.columns.size());
  for (const IndexColumn& key_column : table.primary_key->columns) {
    const Column& column = table.columns[key_column.column_index];
    const size_t index =
        std::ranges::find(columns, column.name, &SourceColumn::name) - columns.begin();
    if (index == columns.size() || fields[index].is_null || fields[index].is_omitted ||
        column.type.descriptor || std::ranges::count(kPrefetchedTypes, column.type.id) == 0 ||
        !ValidateUtf8(fields[index].text).IsOk() ||
        !ParseText(context, column.type, fields[index].text, row[key_column.column_index]).IsOk())
      return false;
  }
  const Table* stored_table =
      table.IsPartitioned()
          ? catalog.GetPartitions(table.id).FindByValue(row[table.partition_column_index])
          : &table;
  return stored_table != nullptr && stored_table->primary_key &&
         stored_table->primary_key->ListColumnIndexes() == table.primary_key->ListColumnIndexes() &&
         EncodeIndexColumns(*stored_table->primary_key, row, key);
}

}  // namespace

RowPrefetcher::~RowPrefetcher() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  condition_.wait(lock, [&] { return worker_count_ == 0; });
}

void RowPrefetcher::SetRelation(Oid source_oid, ObjectId table_id,
                                std::vector<SourceColumn> columns) {
  const std::lock_guard lock(mutex_);
  definitions_.relations[source_oid] =
      std::make_shared<Relation>(Relation{table_id, std::move(columns)});
}

void RowPrefetcher::SetCatalog(const std::shared_ptr<const Catalog>& catalog) {
  const std::lock_guard lock(mutex_);
  definitions_.catalog = catalog;
}

void RowPrefetcher::AddMessages(std::string messages) {
  const std::lock_guard lock(mutex_);
  if (queue_.size() == kMaximumPrefetchQueueLength)
    queue_.pop_front();  // The applier has passed it.
  queue_.push_back(std::move(messages));
  if (worker_count_ < kPrefetchThreadCount && TryStartBlocking([this] { RunWorker(); }))
    ++worker_count_;
}

void RowPrefetcher::RunWorker() {
  std::unique_lock lock(mutex_);
  while (!queue_.empty() && !is_stopping_) {
    const std::string messages = std::move(queue_.front());
    queue_.pop_front();
    const Definitions definitions = definitions_;
    lock.unlock();
    std::ignore = PrefetchRows(definitions, messages);  // The applier meets the same error.
    lock.lock();
  }
  --worker_count_;
  condition_.notify_all();
}

Status RowPrefetcher::PrefetchRows(const Definitions& definitions,
                                   std::string_view messages) const {
  ASSIGN_OR_RETURN(const auto view, manager_.GetPublishedView());
  Arena arena;
  EvaluationContext context{.arena = &arena};
  StreamMessage message;
  std::string key;
  std::string unused_value;
  for (ByteReader reader(messages); !reader.IsAtEnd() && !is_stopping_;) {
    RETURN_IF_ERROR(DecodeStreamMessage(reader.ReadLengthPrefixed(), message));
    if (message.kind != StreamMessage::Kind::kRowChange) continue;
    const auto relation = definitions.relations.find(message.relation_oid);
    if (relation == definitions.relations.end() || !definitions.catalog) continue;
    const Table* table = definitions.catalog->FindTable(relation->second->table_id);
    const SourceChange& change = message.change;
    if (table != nullptr &&
        EncodePrefetchedKey(*definitions.catalog, *table, relation->second->columns,
                            change.old_row.empty() ? change.new_row : change.old_row, context, key))
      RETURN_IF_ERROR(ReadEngineRow(*view->snapshot, key, unused_value).GetStatus());
  }
  return {};
}

}  // namespace tallydb::sql
