#include "sql/ddl/column_renumbering.h"

#include <algorithm>

#include "sql/ddl/object_lookup.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/sequence_statements.h"

namespace tallydb::sql {
namespace {

// Replaces the column indexes of one table in definitions.
class ColumnRenumbering {
 public:
  ColumnRenumbering(const Table& table, const Table& parent) : table_id_(table.id) {
    for (const Column& column : table.columns)
      new_indexes_.push_back(column.is_dropped ? -1 : parent.FindColumn(column.name).value_or(-1));
  }

  bool KeepsColumnOrder() const {
    std::vector<int> indexes = new_indexes_;
    std::erase(indexes, -1);
    return std::ranges::is_sorted(indexes);
  }

  // Returns -1 for a dropped column, and for -1.
  int GetNewIndex(int old_index) const { return old_index < 0 ? -1 : new_indexes_[old_index]; }

  void RenumberList(std::vector<int>& column_indexes) const {
    for (int& index : column_indexes) index = GetNewIndex(index);
    std::erase(column_indexes, -1);
  }

  void RenumberTable(Table& table, const Table& parent) const {
    RowLayout layout{.column_count = static_cast<int>(parent.columns.size())};
    for (int position = 0; position < table.GetStoredValueCount(); ++position)
      layout.column_indexes.push_back(GetNewIndex(table.row_layout.GetColumnIndex(position)));
    table.row_layout = std::move(layout);
    std::vector<Column> columns = parent.columns;
    for (size_t index = 0; index < table.columns.size(); ++index) {
      if (new_indexes_[index] >= 0) columns[new_indexes_[index]] = std::move(table.columns[index]);
    }
    table.columns = std::move(columns);
    for (const Index* constant_index : table.ListIndexes()) {
      Index& index = table.GetMutableIndex(constant_index->id);
      for (IndexColumn& column : index.columns)
        column.column_index = GetNewIndex(column.column_index);
      RenumberList(index.included_column_indexes);
    }
    for (ForeignKey& key : table.foreign_keys) RenumberList(key.column_indexes);
    for (Trigger& trigger : table.triggers) RenumberList(trigger.updated_column_indexes);
  }

  // Returns true if the query or a policy of `reader` reads the table.
  bool RenumberReader(Table& reader) const {
    bool reads_table = RenumberSources(reader.view_sources);
    for (Policy& policy : reader.policies) {
      reads_table |= RenumberSources(policy.using_condition.sources);
      reads_table |= RenumberSources(policy.check_condition.sources);
    }
    return reads_table;
  }

 private:
  bool RenumberSources(std::vector<ViewSource>& sources) const {
    bool reads_table = false;
    for (ViewSource& source : sources) {
      if (source.table_id != table_id_) continue;
      reads_table = true;
      RenumberList(source.used_column_indexes);
      std::vector<std::string> names;
      for (size_t index = 0; index < source.column_names.size(); ++index) {
        if (new_indexes_[index] < 0) continue;
        names.resize(new_indexes_[index]);
        names.push_back(std::move(source.column_names[index]));
      }
      source.column_names = std::move(names);
    }
    return reads_table;
  }

  const ObjectId table_id_;
  std::vector<int> new_indexes_;  // By old index.
};

// Column aliases in a view apply by position, which a column keeps after its drop.
Status CheckViewHasNoDroppedColumn(const Table& view, const Table& table) {
  const auto source = std::ranges::find(view.view_sources, table.id, &ViewSource::table_id);
  if (source == view.view_sources.end()) return {};
  for (size_t index = 0; index < source->column_names.size(); ++index) {
    if (source->column_names[index].empty() || !table.columns[index].is_dropped) continue;
    return MakeUnsupportedError(
               fmt::format("attaching a table with other dropped columns, while view \"{}\" "
                           "predates the drop of its column \"{}\",",
                           view.name, source->column_names[index]))
        .WithHint("Create the view again, or replace it with the same query.");
  }
  return {};
}

// Calls `renumber`, which returns whether it has changed its argument, for each of `objects`.
template <typename Object>
Status RenumberObjects(SchemaEditor& editor, const auto& objects, TableLockMode mode,
                       const auto& renumber) {
  for (const auto& [id, object] : objects) {
    if (Object copy = *object; !renumber(copy)) continue;
    RETURN_IF_ERROR(editor.LockObject(id, mode));
    const CatalogObject* locked = editor.GetCatalog().FindObject(id);
    if (locked == nullptr) continue;
    if (Object copy = std::get<Object>(*locked); renumber(copy))
      editor.PutRenumbered(std::move(copy));
  }
  return {};
}

}  // namespace

Status RenumberColumns(SchemaEditor& editor, ObjectId table_id, const Table& parent) {
  Table table = *editor.GetCatalog().FindTable(table_id);
  const ColumnRenumbering renumbering(table, parent);
  if (!renumbering.KeepsColumnOrder()) {
    return MakeUnsupportedError("a partition with another order of columns")
        .WithHint("Use CREATE TABLE ... PARTITION OF, or LIKE.");
  }
  if (std::ranges::equal(parent.columns, table.columns, {}, &Column::is_dropped,
                         &Column::is_dropped))
    return {};
  RETURN_IF_ERROR(RequireGroupFormat(editor.GetGroupFormat(), GroupFormat::kVersion4,
                                     "a partition with other dropped columns than its table"));
  RETURN_IF_ERROR(CheckRowTypeIsUnused(editor.GetCatalog(), table));
  ASSIGN_OR_RETURN(std::vector<Sequence> sequences, LockOwnedSequences(editor, table_id));
  // The copies of the maps outlive the changes of the catalog.
  const auto tables = editor.GetCatalog().GetTablesOfAllKinds();
  for (const auto& [id, view] : tables) RETURN_IF_ERROR(CheckViewHasNoDroppedColumn(*view, table));
  RETURN_IF_ERROR(
      RenumberObjects<Table>(editor, tables, TableLockMode::kAccessExclusive,
                             [&](Table& reader) { return renumbering.RenumberReader(reader); }));
  const auto renumber_members = [&](Publication& publication) {
    const auto member =
        std::ranges::find(publication.tables, table_id, &PublicationTable::table_id);
    if (member == publication.tables.end() || member->column_indexes.empty()) return false;
    renumbering.RenumberList(member->column_indexes);
    return true;
  };
  const auto publications = editor.GetCatalog().GetPublications();
  RETURN_IF_ERROR(RenumberObjects<Publication>(editor, publications,
                                               TableLockMode::kAccessExclusive, renumber_members));
  for (Sequence& sequence : sequences) {
    sequence.owner_column_index = renumbering.GetNewIndex(sequence.owner_column_index);
    editor.PutRenumbered(std::move(sequence));
  }
  table = *editor.GetCatalog().FindTable(table_id);
  renumbering.RenumberTable(table, parent);
  editor.PutRenumbered(std::move(table));
  return {};
}

}  // namespace tallydb::sql
