#include "cli/migration_schema.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

namespace tallydb::cli {
namespace {

constexpr std::string_view kUserRelations =
    "pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace AND c.relpersistence <> 't' AND "
    "n.nspname NOT IN ('pg_catalog', 'information_schema')";

// Describes the types of one database.
class TypeDescriber {
 public:
  struct Use {
    std::string oid;
    std::string name;  // With the type modifier.
  };

  Status FetchTypes(MigrationSide& side) {
    ASSIGN_OR_RETURN(
        const auto types,
        side.QueryRows(
            "SELECT oid, typname, typtype, typrelid, CASE WHEN typtype = 'd' THEN typbasetype WHEN "
            "typcategory = 'A' THEN typelem END, CASE typtype WHEN 'd' THEN "
            "format_type(typbasetype, "
            "typtypmod) END, (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY "
            "enumsortorder) FROM pg_enum WHERE typtype = 'e' AND enumtypid = t.oid) FROM pg_type t",
            7));
    for (const std::vector<std::string>& row : types)
      types_[row[0]] = {row[1], row[2][0], row[3], {row[4], row[5]}, row[6]};
    return {};
  }

  void AddField(const std::string& relation_oid, Use use) {
    fields_[relation_oid].push_back(std::move(use));
  }

  // Sets the type and the equality of the result.
  SideColumn DescribeType(const Use& use) {
    const Type& type = types_[use.oid];
    if (type.kind == 'e') return {.type = fmt::format("{} ({})", use.name, type.labels)};
    if (type.kind == 'd') return DescribeType(type.base);
    if (!type.base.oid.empty()) {
      SideColumn element = DescribeType({type.base.oid, use.name.substr(0, use.name.rfind('['))});
      element.type += "[]";
      return element;
    }
    if (type.kind != 'c') return {.type = use.name, .equality = GetEquality(type.name, use.name)};
    SideColumn result{.type = use.name + " ("};
    for (const Use& field_use : fields_[type.relation_oid]) {
      const SideColumn field = DescribeType(field_use);
      result.type += (result.type.back() == '(' ? "" : ", ") + field.type;
      result.equality = std::max(result.equality, field.equality);
    }
    result.type += ')';
    return result;
  }

 private:
  struct Type {
    std::string name;
    char kind = 'b';  // As pg_type.typtype.
    std::string relation_oid;
    Use base;  // Of a domain or an array.
    std::string labels;
  };

  static TypeEquality GetEquality(const std::string& name, std::string_view modified_name) {
    const auto is_among = [&](const char* names) {
      return absl::StrContains(names, ' ' + name + ' ');
    };
    if (is_among(" box circle json jsonpath line lseg path pg_snapshot point polygon refcursor "
                 "txid_snapshot xml "))
      return TypeEquality::kMissing;
    const bool is_exact =
        is_among(
            " bit bool bytea char cidr date inet int2 int4 int8 macaddr money name oid text time "
            "timestamp timestamptz timetz uuid varbit varchar ") ||
        (is_among(" bpchar numeric ") && modified_name.ends_with(')'));
    return is_exact ? TypeEquality::kExact : TypeEquality::kAmbiguous;
  }

  std::map<std::string, Type> types_;               // By OID.
  std::map<std::string, std::vector<Use>> fields_;  // By the OID of the relation.
};

}  // namespace

std::string FormatOidList(const std::set<sql::Oid>& oids) {
  return oids.empty() ? "0" : absl::StrJoin(oids, ", ");
}

std::string FormatColumnList(const std::vector<std::string>& names) {
  return absl::StrJoin(names, ", ", [](std::string* output, const std::string& name) {
    *output += sql::QuoteRemoteName(name);
  });
}

std::string SideTable::FormatName() const { return RecordedTable{schema_name, name}.FormatName(); }

std::string SideTable::FormatScan() const { return (is_partitioned ? "" : "ONLY ") + FormatName(); }

std::set<std::string> SideTable::ListIdentityColumns() const {
  std::set<std::string> names;
  for (const SideColumn& column : columns) {
    const bool is_in_key = identity_kind != 'n' && key_column_names.contains(column.name);
    if (!column.is_generated && (identity_kind == 'f' || is_in_key)) names.insert(column.name);
    if (column.is_generated && identity_kind != 'f' && is_in_key) return {};
  }
  return names;
}

Result<SideSchema> SideSchema::Fetch(MigrationSide& side) {
  SideSchema schema;
  schema.side_ = &side;
  RETURN_IF_ERROR(side.RunQuery("BEGIN ISOLATION LEVEL REPEATABLE READ"));
  RETURN_IF_ERROR(schema.FetchTables());
  RETURN_IF_ERROR(schema.FetchColumns());
  RETURN_IF_ERROR(side.RunQuery("COMMIT"));
  return schema;
}

Result<SideSchema> SideSchema::FetchMigrated(MigrationSide& side) {
  ASSIGN_OR_RETURN(SideSchema schema, Fetch(side));
  const MigrationRecord& record = side.GetRecord();
  schema.SelectTables(record.are_all_tables,
                      record.are_all_tables ? schema.ListLeafTables() : record.tables);
  return schema;
}

Status SideSchema::FetchTables() {
  std::string can_write = "true";
  for (const char* privilege : {"SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"})
    can_write += fmt::format(" AND has_table_privilege(relowner, c.oid, '{}')", privilege);
  ASSIGN_OR_RETURN(
      const auto tables,
      side_->QueryRows(
          fmt::format("SELECT c.oid, nspname, relname, pg_get_userbyid(relowner), relfilenode, "
                      "relreplident, relkind = 'p', relispartition, relkind = 'p' OR relkind = 'r' "
                      "AND relpersistence = 'p', relrowsecurity AND relforcerowsecurity, {}, "
                      "has_schema_privilege(relowner, n.oid, 'USAGE'), relowner IN (SELECT oid "
                      "FROM pg_roles WHERE rolsuper), relrowsecurity FROM {} "
                      "WHERE relkind IN ('r', 'p', 'f')",
                      can_write, kUserRelations),
          14));
  for (const std::vector<std::string>& row : tables) {
    const sql::Oid oid = std::stoul(row[0]);
    tables_[oid] = {.oid = oid,
                    .schema_name = row[1],
                    .name = row[2],
                    .owner_name = row[3],
                    .storage_id = row[4],
                    .identity_kind = row[5][0],
                    .is_partitioned = row[6] == "t",
                    .is_partition = row[7] == "t",
                    .is_logged = row[8] == "t",
                    .has_row_security = row[13] == "t",
                    .forces_row_security = row[9] == "t",
                    .can_owner_write = row[10] == "t",
                    .can_owner_use_schema = row[11] == "t",
                    .is_owner_superuser = row[12] == "t",
                    .is_accessed_as_owner =
                        row[12] == "t" || (row[9] != "t" && row[10] == "t" && row[11] == "t")};
  }
  ASSIGN_OR_RETURN(const auto owners,
                   side_->QueryRows("SELECT refobjid FROM pg_depend JOIN pg_sequence ON seqrelid = "
                                    "objid WHERE classid = 'pg_class'::regclass AND refclassid = "
                                    "classid AND deptype IN ('a', 'i')",
                                    1));
  for (const std::vector<std::string>& row : owners) {
    if (const auto table = tables_.find(std::stoul(row[0])); table != tables_.end())
      table->second.owns_sequence = true;
  }
  ASSIGN_OR_RETURN(
      const auto links,
      side_->QueryRows("SELECT inhrelid, inhparent FROM pg_inherits ORDER BY 1, 2", 2));
  for (const std::vector<std::string>& row : links) {
    const auto child = tables_.find(std::stoul(row[0]));
    const auto parent = tables_.find(std::stoul(row[1]));
    if (child == tables_.end() || parent == tables_.end()) continue;
    child->second.parent_oids.push_back(parent->first);
    if (child->second.is_partition) parent->second.partition_oids.push_back(child->first);
  }
  for (const auto& [oid, table] : tables_) {
    tables_[oid].tree_owner_names.insert(table.owner_name);
    for (const SideTable* ancestor : ListAncestors(table)) {
      tables_[ancestor->oid].is_accessed_as_owner &= ancestor->owner_name == table.owner_name;
      tables_[ancestor->oid].tree_owner_names.insert(table.owner_name);
    }
  }
  return {};
}

Status SideSchema::FetchColumns() {
  TypeDescriber describer;
  RETURN_IF_ERROR(describer.FetchTypes(*side_));
  ASSIGN_OR_RETURN(
      const auto keys,
      side_->QueryRows(
          fmt::format("SELECT c.oid, indkey[k] FROM {} JOIN pg_index ON indrelid = c.oid JOIN "
                      "generate_series(0, 31) k ON k < indnkeyatts WHERE indimmediate AND CASE "
                      "relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END",
                      kUserRelations),
          2));
  const std::set<std::vector<std::string>> key_columns(keys.begin(), keys.end());
  ASSIGN_OR_RETURN(
      const auto columns,
      side_->QueryRows(
          fmt::format(
              "SELECT c.oid, attnum, attname, atttypid, format_type(atttypid, atttypmod), "
              "attgenerated <> '', attcollation IN (SELECT oid FROM pg_collation WHERE collname IN "
              "('C', 'POSIX')) FROM {} JOIN pg_attribute ON attrelid = c.oid WHERE attnum "
              "> 0 AND NOT attisdropped AND relkind NOT IN ('i', 'I', 't') ORDER BY 1, 2",
              kUserRelations),
          7));
  for (const std::vector<std::string>& row : columns) describer.AddField(row[0], {row[3], row[4]});
  for (const std::vector<std::string>& row : columns) {
    const auto table = tables_.find(std::stoul(row[0]));
    if (table == tables_.end()) continue;
    SideColumn& column =
        table->second.columns.emplace_back(describer.DescribeType({row[3], row[4]}));
    column.name = row[2];
    column.is_generated = row[5] == "t";
    column.has_c_collation = row[6] == "t";
    if (key_columns.contains({row[0], row[1]})) table->second.key_column_names.insert(row[2]);
  }
  for (auto& [oid, table] : tables_) std::ranges::sort(table.columns, {}, &SideColumn::name);
  return {};
}

void SideSchema::SelectTables(bool are_all_tables, const std::vector<RecordedTable>& tables) {
  std::map<std::string, const SideTable*> tables_by_name;
  for (const auto& [oid, table] : tables_) tables_by_name[table.FormatName()] = &table;
  are_all_tables_ = are_all_tables;
  migrated_tables_.clear();
  for (const RecordedTable& table : tables) {
    if (const auto entry = tables_by_name.find(table.FormatName()); entry != tables_by_name.end())
      migrated_tables_.push_back({entry->second, table.row_filter});
  }
}

std::vector<RecordedTable> SideSchema::ListLeafTables() const {
  std::vector<RecordedTable> leaves;
  for (const auto& [oid, table] : tables_) {
    // A foreign table has no storage, and matters only as a partition.
    if (!table.is_partitioned && (table.storage_id != "0" || table.is_logged || table.is_partition))
      leaves.push_back({table.schema_name, table.name});
  }
  std::ranges::sort(leaves, {}, &RecordedTable::FormatName);
  return leaves;
}

std::vector<const SideTable*> SideSchema::ListTree(const SideTable& table) const {
  std::vector<const SideTable*> members = {&table};
  for (size_t index = 0; index < members.size(); ++index) {
    for (const sql::Oid oid : members[index]->partition_oids) members.push_back(&tables_.at(oid));
  }
  return members;
}

std::vector<const SideTable*> SideSchema::ListAncestors(const SideTable& table) const {
  std::vector<const SideTable*> ancestors;
  for (const sql::Oid oid : table.parent_oids) {
    std::ranges::copy(ListAncestors(tables_.at(oid)), std::back_inserter(ancestors));
    ancestors.push_back(&tables_.at(oid));
  }
  return ancestors;
}

std::set<sql::Oid> SideSchema::ListMigratedOids(bool includes_ancestors) const {
  std::set<sql::Oid> oids;
  for (const MigratedTable& migrated : migrated_tables_) {
    for (const SideTable* member : ListTree(*migrated.table)) oids.insert(member->oid);
    if (!includes_ancestors) continue;
    for (const SideTable* ancestor : ListAncestors(*migrated.table)) oids.insert(ancestor->oid);
  }
  return oids;
}

std::string SideSchema::FormatVersion(const SideTable& table) const {
  std::string version = side_->GetServerStartTime() + ' ';
  for (const SideColumn& column : table.columns)
    version += fmt::format("{} {}, ", column.name, column.type);
  for (const SideTable* member : ListTree(table))
    version += fmt::format("{}:{} ", member->oid, member->storage_id);
  return version;
}

std::vector<RecordedTable> SideSchema::RecordTables() const {
  std::vector<RecordedTable> tables;
  tables.reserve(migrated_tables_.size());
  for (const auto& [table, row_filter] : migrated_tables_)
    tables.push_back({table->schema_name, table->name, row_filter, FormatVersion(*table)});
  return tables;
}

}  // namespace tallydb::cli
