#include "sql/deparser/dependencies.h"

#include <algorithm>

#include "sql/catalog/bound_text.h"
#include "sql/catalog/trigram_operators.h"
#include "sql/names/object_names.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::sql {
namespace {

class DependencyCollector {
 public:
  DependencyCollector(const Catalog& catalog, std::vector<Dependency>& dependencies)
      : catalog_(catalog), dependencies_(dependencies) {}

  void AddObject(const CatalogObject& object) {
    if (const ObjectId schema_id = GetObjectSchemaId(object)) {
      dependencies_.push_back({{GetObjectId(object)},
                               {schema_id},
                               std::holds_alternative<DefaultPrivileges>(object)
                                   ? DependencyKind::kAutomatic
                                   : DependencyKind::kNormal});
    }
    std::visit([&](const auto& fields) { AddFields(fields); }, object);
  }

 private:
  void AddType(const ObjectAddress& dependent, const Type& type) {
    if (!IsUserDefinedType(type)) return;
    const Oid oid = GetTypeOid(type);
    dependencies_.push_back({dependent, {GetTypeObjectId(oid)}, DependencyKind::kNormal, oid});
  }

  void AddText(const ObjectAddress& dependent, const std::string& text) {
    if (const Extension* extension = FindTrigramExtension(catalog_);
        extension != nullptr && ContainsTrigramOperator(text))
      dependencies_.push_back({dependent, {extension->id}});
    for (const Oid oid : ListBoundReferences(BindStoredText(catalog_, text))) {
      const Relation relation = catalog_.FindRelation(oid);
      const ObjectAddress referenced =
          relation.index != nullptr ? ObjectAddress{relation.table->id, ObjectPart::kIndex, oid}
                                    : ObjectAddress{GetTypeObjectId(oid)};
      dependencies_.push_back(
          {dependent, referenced, DependencyKind::kNormal, catalog_.FindType(oid) ? oid : 0});
    }
  }

  void AddChecks(ObjectId id, const std::vector<CheckConstraint>& checks) {
    for (const CheckConstraint& check : checks)
      AddText({id, ObjectPart::kConstraint, check.id}, check.expression);
  }

  void AddFields(const Table& table) {
    const ObjectAddress whole{table.id};

    if (table.IsPartition())
      dependencies_.push_back(
          {whole, {table.partition_bound.parent_id}, DependencyKind::kAutomatic});
    for (uint32_t i = 0; i < table.columns.size(); ++i) {
      AddType(!table.view_query.empty() ? whole : MakeColumnAddress(table.id, i),
              table.columns[i].type);
      AddText(
          {table.id, table.columns[i].is_generated ? ObjectPart::kColumn : ObjectPart::kDefault, i},
          table.columns[i].default_expression);
    }
    AddChecks(table.id, table.checks);
    for (const Index& index : table.indexes) {
      AddText({table.id, ObjectPart::kIndex, index.id}, index.predicate);

      for (const IndexColumn& column : index.columns) {
        AddText({table.id, ObjectPart::kIndex, index.id}, column.expression);
        if (column.extension_id != kNoObjectId)
          dependencies_.push_back(
              {{table.id, ObjectPart::kIndex, index.id}, {column.extension_id}});
      }
    }
    for (const ForeignKey& key : table.foreign_keys) {
      dependencies_.push_back({{table.id, ObjectPart::kConstraint, key.id},
                               {key.parent_table_id, ObjectPart::kIndex, key.parent_index_id}});
      if (key.inherited_id != kNoObjectId) continue;
      for (const Table* partition : catalog_.GetPartitions(key.parent_table_id).ListAll())
        dependencies_.push_back({{table.id, ObjectPart::kConstraint, key.id}, {partition->id}});
    }
    for (const Trigger& trigger : table.triggers) {
      const ObjectAddress address{table.id, ObjectPart::kTrigger, trigger.id};
      dependencies_.push_back({address, {trigger.routine_id}});
      AddText(address, trigger.condition);
    }
    AddQuery(whole, table.view_query, table.view_sources);
    for (const Policy& policy : table.policies) {
      for (const PolicyCondition* condition : {&policy.using_condition, &policy.check_condition})
        AddQuery({table.id, ObjectPart::kPolicy, policy.id}, condition->text, condition->sources);
    }
  }

  void AddQuery(const ObjectAddress& dependent, const std::string& text,
                const std::vector<ViewSource>& sources) {
    AddText(dependent, text);
    for (const ViewSource& source : sources) {
      if (source.grouped_key_id != kNoObjectId)
        dependencies_.push_back(
            {dependent, {source.table_id, ObjectPart::kIndex, source.grouped_key_id}});
      const Table* table = catalog_.FindTable(source.table_id);
      for (const int index : source.used_column_indexes) {
        // A view that reads a column only in a whole row outlives it.
        if (table == nullptr || !table->columns[index].is_dropped)
          dependencies_.push_back({dependent, MakeColumnAddress(source.table_id, index)});
      }
    }
  }

  void AddFields(const EventTrigger& trigger) {
    dependencies_.push_back({{trigger.id}, {trigger.routine_id}});
  }

  void AddFields(const Sequence& sequence) {
    if (sequence.owner_table_id == kNoObjectId) return;
    dependencies_.push_back(
        {{sequence.id},
         MakeColumnAddress(sequence.owner_table_id, sequence.owner_column_index),
         IsIdentitySequence(catalog_, sequence) ? DependencyKind::kInternal
                                                : DependencyKind::kAutomatic});
  }

  void AddFields(const UserType& type) {
    AddType({type.id}, type.base_type);
    AddText({type.id}, type.default_expression);
    AddChecks(type.id, type.checks);
  }

  void AddFields(const Routine& routine) {
    AddType({routine.id}, routine.result_type.type);
    AddType({routine.id}, routine.aggregate.state_type.type);
    AddText({routine.id}, routine.aggregate.transition_function);
    AddText({routine.id}, routine.aggregate.final_function);
    for (const RoutineParameter& parameter : routine.parameters) {
      AddType({routine.id}, parameter.type.type);
      AddText({routine.id}, parameter.default_expression);
    }
    if (routine.extension_id != kNoObjectId)
      dependencies_.push_back({{routine.id}, {routine.extension_id}, DependencyKind::kExtension});
  }

  void AddFields(const auto& /*object*/) {}

  const Catalog& catalog_;
  std::vector<Dependency>& dependencies_;
};

template <typename Part>
std::string_view FindPartName(const std::vector<Part>& parts, ObjectId id) {
  const auto part = std::ranges::find(parts, id, &Part::id);
  return part == parts.end() ? std::string_view() : part->name;
}

std::string DescribeWholeObject(const Catalog& catalog, const CatalogObject& object) {
  const ObjectId id = GetObjectId(object);
  if (catalog.FindRoutine(id) != nullptr)
    return "function " + FormatObjectName(catalog, TypeId::kRegprocedure, id);
  std::string name = GetObjectName(object);
  if (catalog.FindRelation(id).Exists()) name = FormatObjectName(catalog, TypeId::kRegclass, id);
  if (catalog.FindUserType(id) != nullptr) name = FormatObjectName(catalog, TypeId::kRegtype, id);
  return fmt::format("{} {}", GetObjectKindName(object), name);
}

}  // namespace

std::vector<Dependency> ListDependencies(const Catalog& catalog, const CatalogObject& object) {
  std::vector<Dependency> dependencies;
  DependencyCollector(catalog, dependencies).AddObject(object);
  return dependencies;
}

std::vector<Dependency> ListAllDependencies(const Catalog& catalog) {
  std::vector<Dependency> dependencies;
  DependencyCollector collector(catalog, dependencies);
  for (const auto& [id, object] : catalog.GetObjects()) collector.AddObject(*object);
  return dependencies;
}

Result<std::vector<Dependency>> ListColumnDependencies(const Table& table) {
  std::vector<Dependency> dependencies;
  const auto add_columns = [&](ObjectPart part, uint32_t part_id,
                               const std::vector<int>& column_indexes) {
    const bool is_automatic = part == ObjectPart::kIndex || part == ObjectPart::kConstraint;
    for (const int index : column_indexes) {
      dependencies.push_back({{table.id, part, part_id},
                              MakeColumnAddress(table.id, index),
                              is_automatic ? DependencyKind::kAutomatic : DependencyKind::kNormal});
    }
  };
  const auto add_expression = [&](ObjectPart part, uint32_t part_id,
                                  const std::string& text) -> Status {
    ASSIGN_OR_RETURN(const std::vector<int> column_indexes, ListUsedColumns(table, text));
    add_columns(part, part_id, column_indexes);
    return MakeOkStatus();
  };
  for (const Index* index : table.ListIndexes()) {
    for (const IndexColumn& column : index->columns) {
      if (!column.IsExpression()) add_columns(ObjectPart::kIndex, index->id, {column.column_index});
      RETURN_IF_ERROR(add_expression(ObjectPart::kIndex, index->id, column.expression));
    }
    add_columns(ObjectPart::kIndex, index->id, index->included_column_indexes);
    RETURN_IF_ERROR(add_expression(ObjectPart::kIndex, index->id, index->predicate));
  }
  for (uint32_t i = 0; i < table.columns.size(); ++i) {
    if (table.columns[i].is_generated)
      RETURN_IF_ERROR(add_expression(ObjectPart::kColumn, i, table.columns[i].default_expression));
  }

  for (const CheckConstraint& check : table.checks)
    RETURN_IF_ERROR(add_expression(ObjectPart::kConstraint, check.id, check.expression));
  for (const ForeignKey& key : table.foreign_keys)
    add_columns(ObjectPart::kConstraint, key.id, key.column_indexes);
  for (const Trigger& trigger : table.triggers) {
    add_columns(ObjectPart::kTrigger, trigger.id, trigger.updated_column_indexes);
    RETURN_IF_ERROR(add_expression(ObjectPart::kTrigger, trigger.id, trigger.condition));
  }
  return dependencies;
}

Result<std::vector<int>> ListUsedColumns(const Table& table, std::string_view expression) {
  std::vector<int> column_indexes;
  if (expression.empty()) return column_indexes;
  ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(expression));
  VisitParseMessages(tree->GetExpression().base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__column_ref__descriptor) return;
    const auto& reference = reinterpret_cast<const PgQuery__ColumnRef&>(message);
    const std::optional<int> index =
        table.FindColumn(GetStringValue(*PARSE_LIST(reference, fields).back()));
    if (index && std::ranges::count(column_indexes, *index) == 0) column_indexes.push_back(*index);
  });
  return column_indexes;
}

bool IsIdentitySequence(const Catalog& catalog, const Sequence& sequence) {
  const Table* table = catalog.FindTable(sequence.owner_table_id);
  if (table == nullptr || sequence.owner_column_index >= std::ssize(table->columns)) return false;
  const Column& column = table->columns[sequence.owner_column_index];
  return column.identity != IdentityKind::kNone &&
         ListBoundReferences(BindStoredText(catalog, column.default_expression)) ==
             std::vector{sequence.id};
}

std::string DescribeAddress(const Catalog& catalog, const ObjectAddress& address) {
  std::string whole = DescribeWholeObject(catalog, *catalog.FindObject(address.id));
  const Table* table = catalog.FindTable(address.id);
  switch (address.part) {
    case ObjectPart::kPolicy:
      return fmt::format("policy {} on {}", FindPartName(table->policies, address.part_id), whole);
    case ObjectPart::kTrigger:
      return fmt::format("trigger {} on {}", FindPartName(table->triggers, address.part_id), whole);
    case ObjectPart::kConstraint: {
      std::string_view name =
          FindPartName(table != nullptr ? table->checks : catalog.FindUserType(address.id)->checks,
                       address.part_id);
      if (name.empty()) name = FindPartName(table->foreign_keys, address.part_id);
      return fmt::format("constraint {} on {}", name, whole);
    }
    case ObjectPart::kIndex:
      return "index " + FormatObjectName(catalog, TypeId::kRegclass, address.part_id);
    case ObjectPart::kDefault:
    case ObjectPart::kColumn:
      return fmt::format("{}column {} of {}",
                         address.part == ObjectPart::kDefault ? "default value for " : "",
                         table->columns[address.part_id].name, whole);
    case ObjectPart::kWhole:
      break;
  }
  return whole;
}

}  // namespace tallydb::sql
