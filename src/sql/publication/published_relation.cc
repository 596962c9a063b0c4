#include "sql/publication/published_relation.h"

#include "sql/analyzer/statement_builder.h"
#include "sql/analyzer/write_rules.h"

namespace tallydb::sql {

Status PublishedRelation::Compile(const Catalog& catalog, const Table& table,
                                  std::span<const std::string> publication_names,
                                  const EvaluationContext& context) {
  source_table_ = published_table_ = &table;
  std::vector<const Publication*> publications;
  for (const std::string& name : publication_names) {
    const Publication* publication = FindPublication(catalog, name);
    const Table* target = publication ? publication->FindPublishedTable(catalog, table) : nullptr;
    if (target == nullptr || (table.IsPartitioned() && !publication->publishes_via_root)) continue;
    publications.push_back(publication);
    if (target != &table) published_table_ = target;
  }
  StatementBuilder builder(statement_, &catalog, /*text=*/{});
  row_slots_ = builder.AddTableSlots(table.name, table);
  for (const Publication* publication : publications) {
    // As in PostgreSQL, a publication of a partition only adds its actions to one via the root.
    const bool selects_rows = publication->FindPublishedTable(catalog, table) == published_table_;
    Expression* filter = nullptr;
    if (selects_rows) {
      std::vector<int> column_indexes = publication->ListColumns(*published_table_);
      if (!column_indexes_.empty() && column_indexes_ != column_indexes) {
        return MakeError(StatusCode::kFeatureNotSupported,
                         "cannot use different column lists for table \"{}\" in different "
                         "publications",
                         published_table_->name);
      }
      column_indexes_ = std::move(column_indexes);
      if (const auto text = publication->GetRowFilter(*published_table_); !text.empty()) {
        ASSIGN_OR_RETURN(filter, AnalyzeStoredCondition(builder, text, ConversionRules::kVersion4,
                                                        table, row_slots_));
      }
    }
    for (const auto& [type, is_published] :
         {std::pair(ChangeType::kInsert, publication->publishes_inserts),
          {ChangeType::kUpdate, publication->publishes_updates},
          {ChangeType::kDelete, publication->publishes_deletes},
          {ChangeType::kTruncate, publication->publishes_truncates}}) {
      if (!is_published) continue;
      std::vector<Expression*>& filters = filters_[type];
      if (selects_rows) filters.push_back(filter);
    }
  }
  // The consumer looks a row up by the identity of the table that it knows.
  std::ranges::copy_if(column_indexes_, std::back_inserter(identity_indexes_), [&](int index) {
    return IsReplicaIdentityColumn(table, index) ||
           IsReplicaIdentityColumn(*published_table_, index);
  });
  // A part of a key, such as one without its generated column, can be equal in several rows.
  const auto is_sent = [&](const Index* key) {
    return key != nullptr && std::ranges::all_of(key->columns, [&](const IndexColumn& column) {
             return std::ranges::binary_search(column_indexes_, column.column_index);
           });
  };
  const Index* published_key =
      published_table_ != nullptr ? FindReplicaIdentityIndex(*published_table_) : nullptr;
  has_identity_ = (table.replica_identity == 'f' || is_sent(FindReplicaIdentityIndex(table))) &&
                  (published_key == nullptr || is_sent(published_key));
  evaluator_ = std::make_unique<Evaluator>(builder.GetSlotCount());
  evaluator_->Begin(context, {});
  return {};
}

Result<bool> PublishedRelation::MatchesFilter(ChangeType type, RowView row) {
  const std::vector<Expression*>& filters = filters_.at(type);
  if (filters.empty() || std::ranges::count(filters, nullptr) > 0) return true;
  evaluator_->ResetArena(arena_);
  std::ranges::copy(row, evaluator_->GetSlots(row_slots_).begin());
  for (Expression* filter : filters) {
    ASSIGN_OR_RETURN(const bool is_match, evaluator_->TestConditions({&filter, 1}));
    if (is_match) return true;
  }
  return false;
}

}  // namespace tallydb::sql
