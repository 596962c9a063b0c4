#include "base/scram.h"
#include "sql/catalog/available_extensions.h"
#include "sql/deparser/definitions.h"
#include "sql/names/name_resolver.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

void ProduceSchemas(RowWriter& writer) {
  for (const auto& [id, schema] : writer.GetCatalog().GetSchemas()) {
    writer.AddRow({id, schema->name, schema->access.owner_id,
                   MakeObjectAccessList(writer.GetCatalog(), id, writer.GetArena())});
  }
}

void ProduceDatabase(RowWriter& writer) {
  const DatabaseDefinition& database = writer.GetCatalog().GetDatabase();
  writer.AddRow({kDatabaseOid, database.name, database.access.owner_id,
                 database.has_c_ctype ? "C" : "C.UTF-8",
                 MakeObjectAccessList(writer.GetCatalog(), kDatabaseObjectId, writer.GetArena())});
}

void ProduceExtensions(RowWriter& writer) {
  writer.AddRow({kPlpgsqlExtensionOid, "plpgsql", kBootstrapRoleId, kCatalogSchemaOid, "1.0"});
  for (const auto& [id, extension] : writer.GetCatalog().GetExtensions()) {
    writer.AddRow({id, extension->name, extension->access.owner_id, extension->schema_id,
                   extension->version});
  }
}

void ProduceAvailableExtensions(RowWriter& writer) {
  VisitAvailableExtensions(
      [&](std::string_view name, std::string_view version, std::string_view comment) {
        const bool is_installed =
            name == "plpgsql" ||
            std::ranges::any_of(writer.GetCatalog().GetExtensions(),
                                [&](const auto& entry) { return entry.second->name == name; });
        writer.AddRow({name, version, MakeNullIfEmpty(is_installed ? version : ""), comment});
      });
}

// pg_dump omits these privileges.
void ProduceInitialPrivileges(RowWriter& writer) {
  writer.AddRow({kCatalogSchemaOid,
                 MakeObjectAccessList(writer.GetCatalog(), kCatalogSchemaOid, writer.GetArena())});
}

void ProduceTableNames(RowWriter& writer) {
  for (const auto& [id, table] : writer.GetCatalog().GetTables())
    writer.AddRow({id, GetSchemaName(writer.GetCatalog(), table->schema_id), table->name});
}

void ProduceTablespaces(RowWriter& writer) {
  writer.AddRow({1663, "pg_default"});
  writer.AddRow({1664, "pg_global"});
}

void ProduceDefaultPrivileges(RowWriter& writer) {
  for (const auto& [id, defaults] : writer.GetCatalog().GetDefaultPrivileges()) {
    writer.AddRow({id, defaults->access.owner_id, defaults->schema_id, defaults->name[0],
                   MakeAccessList(writer.GetCatalog(), defaults->access, writer.GetArena())});
  }
}

Value MakeSettingList(RowWriter& writer, const std::map<std::string, std::string>& settings) {
  std::vector<std::string> items;
  items.reserve(settings.size());
  for (const auto& [name, value] : settings) items.push_back(fmt::format("{}={}", name, value));
  return MakeTextArray(items, writer.GetArena());
}

Cell GetPasswordExpiry(const Role& role) {
  return role.has_password_expiry ? Cell(role.password_expiry_timestamp) : std::nullopt;
}

void ProduceRoles(RowWriter& writer) {
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    writer.AddRow({role->name, role->is_superuser, role->can_create_roles, role->can_login,
                   id == kBootstrapRoleId || role->can_replicate, role->connection_limit,
                   GetPasswordExpiry(*role), MakeSettingList(writer, role->settings), id});
  }
}

void CheckCanReadPasswords(RowWriter& writer) {
  if (writer.GetCurrentCatalog().IsSuperuser(writer.GetContext().session->GetCurrentRoleId()))
    return;
  writer.SetError({StatusCode::kInsufficientPrivilege, "permission denied for table pg_authid"});
}

void ProduceAuthorizations(RowWriter& writer) {
  CheckCanReadPasswords(writer);
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    writer.AddRow({id, role->name, role->is_superuser, role->can_create_roles, role->can_login,
                   id == kBootstrapRoleId || role->can_replicate, role->connection_limit,
                   MakeNullIfEmpty(GetStandardVerifier(role->password_verifier)),
                   GetPasswordExpiry(*role)});
  }
}

template <bool kShowsPasswords>
void ProduceUsers(RowWriter& writer) {
  if (kShowsPasswords) CheckCanReadPasswords(writer);
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    if (!role->can_login) continue;
    writer.AddRow({role->name, id, role->is_superuser,
                   id == kBootstrapRoleId || role->can_replicate,
                   kShowsPasswords ? MakeNullIfEmpty(GetStandardVerifier(role->password_verifier))
                                   : "********",
                   GetPasswordExpiry(*role), MakeSettingList(writer, role->settings)});
  }
}

void ProduceRoleSettings(RowWriter& writer) {
  const auto& database_settings = writer.GetCatalog().GetDatabase().settings;
  if (!database_settings.empty())
    writer.AddRow({kDatabaseOid, 0, MakeSettingList(writer, database_settings)});
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    if (!role->settings.empty()) writer.AddRow({0, id, MakeSettingList(writer, role->settings)});
  }
}

void ProduceRoleMembers(RowWriter& writer) {
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    for (const RoleMembership& membership : role->ListMemberships()) {
      // In version 15 each row is inherited, so pg_dumpall would grant a creator those privileges.
      if (membership.is_inherited)
        writer.AddRow({membership.role_id, id, membership.grantor_id, membership.has_admin_option,
                       true, true});
    }
  }
}

void ProduceAccessMethods(RowWriter& writer) {
  writer.AddRow({kTableAccessMethod.oid, kTableAccessMethod.name, 't'});
  for (const IndexMethod method : kIndexMethods)
    writer.AddRow({method, GetIndexMethodName(method), 'i'});
}

void ProduceCollations(RowWriter& writer) {
  writer.AddRow({kDefaultCollationOid, "default", 'd'});
  writer.AddRow({kCCollationOid, "C", 'c'});
}

}  // namespace

void AddCatalogTables(TableBuilder& builder) {
  builder.AddTable("pg_namespace", 2615, "oid:oid nspname:name nspowner:oid nspacl:_text",
                   ProduceSchemas);
  builder.AddTable(
      "pg_database", 1262,
      "oid:oid datname:name datdba:oid encoding:int4=6 datlocprovider:char=c "
      "datistemplate:bool=f datallowconn:bool=t datconnlimit:int4=-1 datfrozenxid:xid=0 "
      "datminmxid:xid=0 dattablespace:oid=1663 datcollate:text=C datctype:text "
      "daticulocale:text=null datcollversion:text=null datacl:_text",
      ProduceDatabase);
  builder.AddTable("pg_extension", 3079,
                   "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool=f "
                   "extversion:text extconfig:_oid=null extcondition:_text=null",
                   ProduceExtensions);
  builder.AddTable("pg_available_extensions", 0,
                   "name:name default_version:text installed_version:text comment:text",
                   ProduceAvailableExtensions);
  builder.AddTable("pg_tablespace", 1213,
                   "oid:oid spcname:name spcowner:oid=10 spcacl:_text=null spcoptions:_text=null",
                   ProduceTablespaces);
  builder.AddTable("pg_init_privs", 3394,
                   "objoid:oid classoid:oid=2615 objsubid:int4=0 privtype:char=i initprivs:_text",
                   ProduceInitialPrivileges);
  // Sequelize finds the OID of a table here. Blocks are not counted for each table.
  for (const std::string_view name : {"pg_statio_all_tables", "pg_statio_user_tables"}) {
    builder.AddTable(name, 0,
                     "relid:oid schemaname:name relname:name heap_blks_read:int8=null "
                     "heap_blks_hit:int8=null idx_blks_read:int8=null idx_blks_hit:int8=null",
                     ProduceTableNames);
  }
  builder.AddTable("pg_default_acl", 826,
                   "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_text",
                   ProduceDefaultPrivileges);
  builder.AddTable("pg_roles", 0,
                   "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool "
                   "rolcreatedb:bool=f rolcanlogin:bool rolreplication:bool rolconnlimit:int4 "
                   "rolpassword:text=******** rolvaliduntil:timestamptz rolbypassrls:bool=f "
                   "rolconfig:_text oid:oid",
                   ProduceRoles);
  builder.AddTable("pg_authid", 1260,
                   "oid:oid rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool "
                   "rolcreatedb:bool=f rolcanlogin:bool rolreplication:bool rolbypassrls:bool=f "
                   "rolconnlimit:int4 rolpassword:text rolvaliduntil:timestamptz",
                   ProduceAuthorizations);
  builder.AddTable("pg_user", 0,
                   "usename:name usesysid:oid usecreatedb:bool=f usesuper:bool userepl:bool "
                   "usebypassrls:bool=f passwd:text valuntil:timestamptz useconfig:_text",
                   ProduceUsers<false>);
  builder.AddTable("pg_shadow", 0,
                   "usename:name usesysid:oid usecreatedb:bool=f usesuper:bool userepl:bool "
                   "usebypassrls:bool=f passwd:text valuntil:timestamptz useconfig:_text",
                   ProduceUsers<true>);
  builder.AddTable("pg_db_role_setting", 2964, "setdatabase:oid setrole:oid setconfig:_text",
                   ProduceRoleSettings);
  builder.AddTable(
      "pg_auth_members", 1261,
      "roleid:oid member:oid grantor:oid admin_option:bool | inherit_option:bool set_option:bool",
      ProduceRoleMembers);
  builder.AddTable("pg_am", 2601, "oid:oid amname:name amhandler:regproc=0 amtype:char",
                   ProduceAccessMethods);
  builder.AddTable("pg_collation", 3456,
                   "oid:oid collname:name collnamespace:oid=11 collowner:oid=10 collprovider:char "
                   "collisdeterministic:bool=t collencoding:int4=-1 collcollate:text=null "
                   "collctype:text=null colliculocale:text=null collversion:text=null",
                   ProduceCollations);
}

}  // namespace tallydb::sql
