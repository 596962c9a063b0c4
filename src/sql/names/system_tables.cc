#include "sql/names/system_tables.h"

#include <algorithm>
#include <map>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {
namespace {

constinit SystemTableFactory create_system_tables = [] { return std::vector<SystemTable>(); };

std::vector<SystemTable> AssignVersion1Oids(std::vector<SystemTable> tables) {
  constexpr Oid kFirstAssignedOid = 12000;
  constexpr Oid kLaterTableOidOffset = 500;  // Avoids every OID of release 0.1.0.
  const std::map<std::string_view, Oid> oids = {{"pg_views", 12016},
                                                {"pg_matviews", 12017},
                                                {"pg_roles", 12021},
                                                {"pg_user", 12022},
                                                {"pg_tables", 12034},
                                                {"pg_indexes", 12035},
                                                {"pg_sequences", 12036},
                                                {"pg_prepared_xacts", 12037},
                                                {"tallydb_gid_outcomes", 12038},
                                                {"pg_stat_activity", 12039},
                                                {"tallydb_lock_waits", 12040},
                                                {"tallydb_replication", 12041},
                                                {"pg_settings", 12042},
                                                {"schemata", 12043},
                                                {"tables", 12044},
                                                {"views", 12045},
                                                {"columns", 12046},
                                                {"table_constraints", 12047},
                                                {"key_column_usage", 12048},
                                                {"constraint_column_usage", 12049},
                                                {"referential_constraints", 12050},
                                                {"table_privileges", 12051},
                                                {"sequences", 12052}};
  for (SystemTable& table : tables) {
    if (const auto entry = oids.find(table.name); entry != oids.end()) {
      table.oid = entry->second;
    } else if (table.oid >= kFirstAssignedOid) {
      table.oid += kLaterTableOidOffset;
    }
  }
  return tables;
}

}  // namespace

void SetSystemTableFactory(SystemTableFactory factory) { create_system_tables = factory; }

std::span<const SystemTable> GetSystemTables(const DatabaseDefinition& database) {
  static const std::vector<SystemTable> kTables = create_system_tables();
  if (!database.has_version1_view_oids) return kTables;
  static const std::vector<SystemTable> kVersion1Tables = AssignVersion1Oids(kTables);
  return kVersion1Tables;
}

const SystemTable* FindVirtualTable(const DatabaseDefinition& database, ObjectId schema_id,
                                    std::string_view name) {
  for (const SystemTable& table : GetSystemTables(database)) {
    if (table.schema_oid == schema_id && table.name == name) return &table;
  }
  return nullptr;
}

const SystemTable* FindVirtualTable(const DatabaseDefinition& database, Oid oid) {
  const std::span<const SystemTable> tables = GetSystemTables(database);
  const auto table = std::ranges::find(tables, oid, &SystemTable::oid);
  return table == tables.end() ? nullptr : &*table;
}

bool IsPostgresqlSystemTable(ObjectId schema_id, std::string_view name) {
  constexpr std::string_view kCatalogNames =
      " "
      "pg_aggregate pg_am pg_amop pg_amproc pg_attrdef pg_attribute pg_auth_members pg_authid "
      "pg_available_extension_versions pg_available_extensions pg_backend_memory_contexts "
      "pg_cast pg_class pg_collation pg_config pg_constraint pg_conversion pg_cursors "
      "pg_database pg_db_role_setting pg_default_acl pg_depend pg_description pg_enum "
      "pg_event_trigger pg_extension pg_file_settings pg_foreign_data_wrapper pg_foreign_server "
      "pg_foreign_table pg_group pg_hba_file_rules pg_ident_file_mappings pg_index pg_indexes "
      "pg_inherits pg_init_privs pg_language pg_largeobject pg_largeobject_metadata pg_locks "
      "pg_matviews pg_namespace pg_opclass pg_operator pg_opfamily pg_parameter_acl "
      "pg_partitioned_table pg_policies pg_policy pg_prepared_statements pg_prepared_xacts "
      "pg_proc pg_publication pg_publication_namespace pg_publication_rel pg_publication_tables "
      "pg_range pg_replication_origin pg_replication_origin_status pg_replication_slots "
      "pg_rewrite pg_roles pg_rules pg_seclabel pg_seclabels pg_sequence pg_sequences "
      "pg_settings pg_shadow pg_shdepend pg_shdescription pg_shmem_allocations pg_shseclabel "
      "pg_stat_activity pg_stat_all_indexes pg_stat_all_tables pg_stat_archiver "
      "pg_stat_bgwriter pg_stat_database pg_stat_database_conflicts pg_stat_gssapi "
      "pg_stat_progress_analyze pg_stat_progress_basebackup pg_stat_progress_cluster "
      "pg_stat_progress_copy pg_stat_progress_create_index pg_stat_progress_vacuum "
      "pg_stat_recovery_prefetch pg_stat_replication pg_stat_replication_slots pg_stat_slru "
      "pg_stat_ssl pg_stat_subscription pg_stat_subscription_stats pg_stat_sys_indexes "
      "pg_stat_sys_tables pg_stat_user_functions pg_stat_user_indexes pg_stat_user_tables "
      "pg_stat_wal pg_stat_wal_receiver pg_stat_xact_all_tables pg_stat_xact_sys_tables "
      "pg_stat_xact_user_functions pg_stat_xact_user_tables pg_statio_all_indexes "
      "pg_statio_all_sequences pg_statio_all_tables pg_statio_sys_indexes "
      "pg_statio_sys_sequences pg_statio_sys_tables pg_statio_user_indexes "
      "pg_statio_user_sequences pg_statio_user_tables pg_statistic pg_statistic_ext "
      "pg_statistic_ext_data pg_stats pg_stats_ext pg_stats_ext_exprs pg_subscription "
      "pg_subscription_rel pg_tables pg_tablespace pg_timezone_abbrevs pg_timezone_names "
      "pg_transform pg_trigger pg_ts_config pg_ts_config_map pg_ts_dict pg_ts_parser "
      "pg_ts_template pg_type pg_user pg_user_mapping pg_user_mappings pg_views ";
  constexpr std::string_view kInformationSchemaNames =
      " "
      "administrable_role_authorizations applicable_roles attributes character_sets "
      "check_constraint_routine_usage check_constraints collation_character_set_applicability "
      "collations column_column_usage column_domain_usage column_options column_privileges "
      "column_udt_usage columns constraint_column_usage constraint_table_usage "
      "data_type_privileges domain_constraints domain_udt_usage domains element_types "
      "enabled_roles foreign_data_wrapper_options foreign_data_wrappers foreign_server_options "
      "foreign_servers foreign_table_options foreign_tables information_schema_catalog_name "
      "key_column_usage parameters referential_constraints role_column_grants "
      "role_routine_grants role_table_grants role_udt_grants role_usage_grants "
      "routine_column_usage routine_privileges routine_routine_usage routine_sequence_usage "
      "routine_table_usage routines schemata sequences sql_features sql_implementation_info "
      "sql_parts sql_sizing table_constraints table_privileges tables transforms "
      "triggered_update_columns triggers udt_privileges usage_privileges user_defined_types "
      "user_mapping_options user_mappings view_column_usage view_routine_usage view_table_usage "
      "views ";
  if (!IsSystemSchema(schema_id) || name.find(' ') != std::string_view::npos) return false;
  const std::string_view names =
      schema_id == kCatalogSchemaOid ? kCatalogNames : kInformationSchemaNames;
  return names.find(fmt::format(" {} ", name)) != std::string_view::npos;
}

}  // namespace tallydb::sql
