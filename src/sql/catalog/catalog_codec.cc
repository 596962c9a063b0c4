#include "sql/catalog/catalog_codec.h"

#include <nlohmann/json.hpp>

#include "base/format_version.h"
#include "engine/keyspace.h"
#include "sql/catalog/version1_expressions.h"

// An optional is an array of zero or one elements.
template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& output, const std::optional<T>& value) {
    output = json::array();
    if (value) output.push_back(*value);
  }
  static void from_json(const json& input, std::optional<T>& value) {
    value = input.empty() ? std::nullopt : std::optional(input.at(0).get<T>());
  }
};

namespace tallydb::sql {

// Of a descriptor only the OID is stored. Catalog::Put replaces the decoded placeholder.
void to_json(nlohmann::json& output, const Type& type) {
  output = {{"id", type.id}, {"modifier", type.modifier}};
  if (type.descriptor && type.descriptor->oid != 0) output["oid"] = GetTypeOid(type);
}

void from_json(const nlohmann::json& input, Type& type) {
  type = {input.at("id"), input.at("modifier")};
  if (const Oid oid = input.value("oid", Oid{0})) {
    type.descriptor =
        std::make_shared<TypeDescriptor>(TypeDescriptor{.oid = oid, .array_oid = oid});
  }
}

// The field names are part of the stored format. A missing field takes its default value.
#define DEFINE_STORED_FIELDS NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT

DEFINE_STORED_FIELDS(AccessControl, owner_id, grants)

// Columns are most of a catalog, and a commit has several copies of each changed definition. So a
// column omits each optional field that has its default value.
#define OPTIONAL_COLUMN_FIELDS                                                       \
  is_not_null, is_dropped, default_expression, identity, missing_value_row, comment, \
      has_c_collation, is_generated, statistics_target, grants, conversion_rules
#define STORE_UNLESS_DEFAULT(field) \
  if (column.field != kDefaultColumn.field) output[#field] = column.field;
#define LOAD_IF_STORED(field) \
  if (const auto entry = input.find(#field); entry != input.end()) entry->get_to(column.field);

void to_json(nlohmann::json& output, const Column& column) {
  static const Column kDefaultColumn;
  output = {{"name", column.name}, {"type", column.type}};
  NLOHMANN_JSON_PASTE(STORE_UNLESS_DEFAULT, OPTIONAL_COLUMN_FIELDS)
}

void from_json(const nlohmann::json& input, Column& column) {
  column = {input.at("name"), input.at("type")};
  NLOHMANN_JSON_PASTE(LOAD_IF_STORED, OPTIONAL_COLUMN_FIELDS)
}

DEFINE_STORED_FIELDS(IndexColumn, column_index, is_descending, is_nulls_first, expression,
                     expression_type, operator_class, extension_id, conversion_rules)
DEFINE_STORED_FIELDS(NameReference, kind, schema_name, name, column_name, argument_count, object_id,
                     search_path, definer_id)
DEFINE_STORED_FIELDS(BoundName, reference, object_ids, digest, member_count)
DEFINE_STORED_FIELDS(IndexBinding, search_path, owner_ids, names, catches_errors, has_stale_entries,
                     is_provisional, original_owner_id)
DEFINE_STORED_FIELDS(Index, id, is_deferrable, is_initially_deferred, method, is_replica_identity,
                     name, keyspace, columns, is_unique, constraint_id, predicate, is_valid,
                     included_column_indexes, comment, storage_parameters, constraint_comment,
                     has_equal_nulls, inherited_id, is_unmaintained, has_version2_entries,
                     conversion_rules, binding, is_secondary_primary_key)
DEFINE_STORED_FIELDS(CheckConstraint, id, name, expression, is_validated, comment, inherited_id,
                     is_inheritable, conversion_rules)
DEFINE_STORED_FIELDS(ForeignKey, id, name, column_indexes, parent_column_indexes, parent_table_id,
                     parent_index_id, inherited_id, on_update, on_delete, comment, is_validated,
                     is_deferrable, is_initially_deferred)
DEFINE_STORED_FIELDS(Trigger, id, name, old_table_name, new_table_name, routine_id, arguments,
                     is_before, is_row_level, events, updated_column_indexes, condition,
                     constraint_id, is_deferrable, is_initially_deferred, firing_mode, inherited_id,
                     comment, conversion_rules)
DEFINE_STORED_FIELDS(SignatureType, type, pseudo_type)
DEFINE_STORED_FIELDS(RoutineParameter, name, mode, type, default_expression, conversion_rules)
DEFINE_STORED_FIELDS(Extension, id, name, version, schema_id, access, comment)
DEFINE_STORED_FIELDS(DefaultPrivileges, id, name, schema_id, access)
DEFINE_STORED_FIELDS(EventTrigger, id, name, event, routine_id, command_tags, firing_mode, access,
                     comment)
DEFINE_STORED_FIELDS(AggregateDefinition, state_type, transition_function, final_function,
                     initial_value)
DEFINE_STORED_FIELDS(Routine, id, has_version5_definition, aggregate, extension_id, name, schema_id,
                     kind, language, parameters, result_type, returns_set, volatility, is_strict,
                     is_security_definer, settings, body, is_leakproof, parallel_safety, cost,
                     row_count, access, comment)
DEFINE_STORED_FIELDS(ViewSource, table_id, column_names, used_column_indexes, grouped_key_id)
DEFINE_STORED_FIELDS(PartitionBound, parent_id, lower_key, upper_key, listed_keys, modulus,
                     remainder)
DEFINE_STORED_FIELDS(PolicyCondition, text, has_subquery, sources, conversion_rules)
DEFINE_STORED_FIELDS(Policy, id, name, command, is_permissive, role_ids, using_condition,
                     check_condition, comment)
DEFINE_STORED_FIELDS(RowLayout, column_indexes, column_count)
DEFINE_STORED_FIELDS(Table, commit_action, is_populated, has_row_security, forces_row_security,
                     policies, replica_identity, partition_strategy, partition_column_index,
                     partition_bound, id, name, keyspace, columns, primary_key, indexes, checks,
                     foreign_keys, access, comment, schema_id, kind, row_locking,
                     storage_parameters, view_query, view_sources, schema_name, is_unlogged,
                     triggers, conversion_rules, copying_subscription_id, has_former_key,
                     has_widened_columns, row_layout)
DEFINE_STORED_FIELDS(Sequence, id, name, type, counter_id, first_value, start_value, increment,
                     minimum_value, maximum_value, cache_size, is_cyclic, owner_table_id,
                     owner_column_index, access, comment, schema_id)
DEFINE_STORED_FIELDS(RoleMembership, role_id, grantor_id, has_admin_option, is_inherited)
DEFINE_STORED_FIELDS(Role, id, name, is_superuser, can_login, password_verifier, granted_role_ids,
                     connection_limit, settings, has_password_expiry, password_expiry_timestamp,
                     can_replicate, can_create_roles, extended_memberships)
DEFINE_STORED_FIELDS(DatabaseDefinition, name, schema_access, schema_comment, has_public_schema,
                     comment, access, settings, has_version1_origin, catalog_format,
                     has_version5_origin)
DEFINE_STORED_FIELDS(PublicationTable, id, table_id, row_filter, column_indexes)
DEFINE_STORED_FIELDS(PublicationSchema, id, schema_id)
DEFINE_STORED_FIELDS(Publication, id, name, access, comment, has_all_tables, publishes_inserts,
                     publishes_updates, publishes_deletes, publishes_truncates, publishes_via_root,
                     tables, schemas)
DEFINE_STORED_FIELDS(Schema, id, name, access, comment)
DEFINE_STORED_FIELDS(EnumLabel, id, name, sort_key)
DEFINE_STORED_FIELDS(UserType, id, name, schema_id, kind, labels, base_type, is_not_null,
                     default_expression, checks, access, comment, conversion_rules)

namespace {

// Version 1 has the same encoding.
constexpr uint8_t kLatestCatalogFormatVersion = 2;
constexpr size_t kHeaderSizeBytes = 2;
// Releases before 0.3.0 ignore this field of a table, and omit it when they store the table.
constexpr char kPreservesKeyTextField[] = "preserves_key_text";

template <size_t kIndex = 0>
Result<CatalogObject> ConvertToObject(size_t variant_index, const nlohmann::json& fields) {
  if constexpr (kIndex == std::variant_size_v<CatalogObject>) {
    return MakeError(StatusCode::kDataCorrupted, "catalog row has unknown kind {}", variant_index);
  } else {
    if (variant_index != kIndex) return ConvertToObject<kIndex + 1>(variant_index, fields);
    return fields.get<std::variant_alternative_t<kIndex, CatalogObject>>();
  }
}

}  // namespace

std::string MakeCatalogKey(ObjectId id) {
  std::string key = MakeKey(kCatalogKeyspace);
  AppendBigEndian(key, id);
  return key;
}

std::string MakeTableHistoryKey(LogIndex last_index, ObjectId table_id) {
  std::string key = MakeKey(kTableHistoryKeyspace);
  AppendBigEndian(key, ToInteger(last_index));
  AppendBigEndian(key, table_id);
  return key;
}

Result<ObjectId> DecodeCatalogKey(std::string_view key) {
  if (key.size() == kKeyspacePrefixSizeBytes + sizeof(ObjectId)) {
    return LoadBigEndian<ObjectId>(key.data() + kKeyspacePrefixSizeBytes);
  }
  return MakeError(StatusCode::kDataCorrupted, "catalog key is malformed: size_bytes={}",
                   key.size());
}

std::string EncodeCatalogObject(const CatalogObject& object) {
  std::string bytes = {kLatestCatalogFormatVersion, static_cast<char>(object.index())};
  auto fields = std::visit([](const auto& value) -> nlohmann::json { return value; }, object);
  if (std::holds_alternative<Table>(object)) fields[kPreservesKeyTextField] = true;
  nlohmann::json::to_cbor(fields, bytes);
  return bytes;
}

size_t GetUnencodedSizeBytes(const CatalogObject& object) {
  constexpr size_t kOmittedColumnFieldSizeBytes = 140;  // A decoded column has them nevertheless.
  const Table* table = std::get_if<Table>(&object);
  return table != nullptr ? table->columns.size() * kOmittedColumnFieldSizeBytes : 0;
}

Result<bool> PreservesKeyText(std::string_view bytes) {
  RETURN_IF_ERROR(DecodeCatalogObject(bytes).GetStatus());
  return nlohmann::json::from_cbor(bytes.substr(kHeaderSizeBytes)).contains(kPreservesKeyTextField);
}

Result<bool> HasVersion1Origin(std::string_view database_bytes, GroupFormat format) {
  // Before version 3, the stored field can stem from an abandoned upgrade.
  if (format < GroupFormat::kVersion3) return format == GroupFormat::kVersion1;
  RETURN_IF_ERROR(DecodeCatalogObject(database_bytes).GetStatus());
  return nlohmann::json::from_cbor(database_bytes.substr(kHeaderSizeBytes))
      .value("has_version1_origin", false);
}

Result<CatalogObject> DecodeCatalogObject(std::string_view bytes, bool has_version1_origin) {
  ByteReader reader(bytes);
  const auto version = reader.ReadBigEndian<uint8_t>();
  const auto variant_index = reader.ReadBigEndian<uint8_t>();
  if (version != 1) {
    RETURN_IF_ERROR(CheckFormatVersion("catalog row", version, kLatestCatalogFormatVersion));
  }
  try {
    const auto fields = nlohmann::json::from_cbor(reader.GetRemaining());
    ASSIGN_OR_RETURN(CatalogObject object, ConvertToObject(variant_index, fields));
    if (auto* database = std::get_if<DatabaseDefinition>(&object)) {
      database->has_c_ctype = has_version1_origin;
      database->has_version1_view_oids = has_version1_origin;
      database->has_version1_expressions = has_version1_origin;
    }
    if (!has_version1_origin) return object;
    // Every release after 0.1.0 stores this field.
    if (auto* table = std::get_if<Table>(&object); table && !fields.contains("schema_id"))
      ConvertVersion1Table(*table);
    return object;
  } catch (const nlohmann::json::exception& error) {
    return MakeError(StatusCode::kDataCorrupted, "catalog row is malformed: {}", error.what());
  }
}

}  // namespace tallydb::sql
