#pragma once

#include "sql/ddl/table_editor.h"

namespace tallydb::sql {

// Keeps the definition of a partition in line with that of its partitioned table.
class InheritanceEditor final : public TableEditor {
 public:
  using TableEditor::TableEditor;
  explicit InheritanceEditor(const TableEditor& table) : TableEditor(table) {}

  // These give a partition the parts of `parent`, or mark equal ones that it has as inherited.
  Status InheritConstraints(const Table& parent);
  Status InheritTriggers(const Table& parent);
  Status InheritIndex(const Table& parent, const Index& parent_index);
  // At the end of a statement: repeats its changes to a partitioned table in each partition.
  Status UpdatePartitions(bool has_only_keyword);
  // After that: rejects a definition that partitioning does not allow.
  Status CheckPartitioning() const;
  // If a secondary index of a partition implements the primary key of its partitioned table, makes
  // that key one too. Plans for such a table can read both kinds of partition.
  Status MatchParentKeyStorage();

 private:
  Status RemoveDisinheritedParts(const Table& parent);
  Status InheritColumns(const Table& old_parent, const Table& parent);
};

// Returns a column of a partitioned table as its partitions have it.
Column MakeInheritedColumn(const Column& parent_column);
bool CanInheritColumn(const Column& parent_column, const Column& column);
// True if the index `child` equals `parent` and is not yet attached.
bool CanInheritIndex(const Relation& parent, const Relation& child);
// True if `index` calls a routine, or can convert a value to a domain, which can get a check later.
bool CanIndexRunUserCode(const Catalog& catalog, const Table& table, const Index& index);

}  // namespace tallydb::sql
