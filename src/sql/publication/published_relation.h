#pragma once

#include <map>

#include "sql/catalog/catalog.h"
#include "sql/evaluator/evaluator.h"
#include "sql/executor/table_layout.h"
#include "sql/tree/query.h"
#include "transaction/writes/change_list.h"

namespace tallydb::sql {

// What a set of publications sends of one table, in one version of the catalog.
class PublishedRelation {
 public:
  // `catalog` must outlive this object. A publication that it lacks is ignored.
  Status Compile(const Catalog& catalog, const Table& table,
                 std::span<const std::string> publication_names, const EvaluationContext& context);

  bool PublishesType(ChangeType type) const { return filters_.contains(type); }
  // The remaining methods require PublishesType for some type.
  const Table& GetSourceTable() const { return *source_table_; }
  // The source table or its partitioned table.
  const Table& GetPublishedTable() const { return *published_table_; }
  const std::vector<int>& GetColumnIndexes() const { return column_indexes_; }
  // The published columns that belong to the replica identity of either table.
  const std::vector<int>& GetIdentityIndexes() const { return identity_indexes_; }
  // False if the source table has no replica identity, or the published columns do not cover it
  // or that of the published table.
  bool HasIdentity() const { return has_identity_; }
  Result<bool> MatchesFilter(ChangeType type, RowView row);

 private:
  const Table* source_table_ = nullptr;
  const Table* published_table_ = nullptr;
  std::vector<int> column_indexes_;
  std::vector<int> identity_indexes_;
  bool has_identity_ = false;
  // One element for each publication of the type. Null matches every row.
  std::map<ChangeType, std::vector<Expression*>> filters_;
  AnalyzedStatement statement_;
  SlotRange row_slots_;
  std::unique_ptr<Evaluator> evaluator_;
  Arena arena_;
};

}  // namespace tallydb::sql
