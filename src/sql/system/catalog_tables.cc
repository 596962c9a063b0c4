// The tables of pg_catalog that do not describe relations.

#include "sql/system/definitions.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

void ProduceTypes(RowWriter& writer) {
  for (uint8_t id = 0; id < kScalarTypeCount; ++id) {
    const TypeId type{id};
    if (type == TypeId::kEnum) continue;
    const TypeProperties& properties = GetTypeProperties(type);
    const Oid collation = IsStringType(type) ? kDefaultCollationOid : 0;
    const char kind = properties.category == 'P' || properties.category == 'X' ? 'p' : 'b';
    writer.AddRow({properties.oid, properties.catalog_name, properties.size_bytes,
                   properties.representation != Representation::kBytes && properties.size_bytes > 0,
                   kind, properties.category, properties.is_preferred,
                   IsArrayType(type) ? GetTypeOid(GetElementType(type)) : 0, properties.array_oid,
                   0, properties.size_bytes == -1 ? 'x' : 'p', collation});
    if (properties.array_oid == 0) continue;
    writer.AddRow({properties.array_oid, fmt::format("_{}", properties.catalog_name), -1, false,
                   kind, kind == 'p' ? 'P' : 'A', false, properties.oid, 0, kArrayInputFunction.oid,
                   'x', collation});
  }
}

void ProduceSchemas(RowWriter& writer) {
  const AccessControl& access = writer.GetCatalog().GetDatabase().schema_access;
  for (const BuiltinObject& schema : kSchemas) {
    writer.AddRow({schema.oid, schema.name, access.owner_id,
                   schema.oid == kPublicSchemaOid
                       ? MakeAccessList(writer.GetCatalog(), access, writer.GetArena())
                       : Value()});
  }
}

void ProduceRoles(RowWriter& writer) {
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    writer.AddRow({role->name, role->is_superuser, role->is_superuser, role->can_login, id});
  }
}

void ProduceUsers(RowWriter& writer) {
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    if (role->can_login) writer.AddRow({role->name, id, role->is_superuser});
  }
}

void ProduceRoleMembers(RowWriter& writer) {
  for (const auto& [id, role] : writer.GetCatalog().GetRoles()) {
    for (const ObjectId granted_role_id : role->granted_role_ids)
      writer.AddRow({granted_role_id, id});
  }
}

void AddEmptyTables(TableBuilder& builder) {
  builder.AddTable("pg_shdescription", 2396, "objoid:oid classoid:oid description:text");
  builder.AddTable("pg_enum", 3501, "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name");
  builder.AddTable("pg_range", 3541,
                   "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid");
  builder.AddTable("pg_extension", 3079,
                   "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool "
                   "extversion:text");
  builder.AddTable("pg_inherits", 2611,
                   "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool");
  builder.AddTable(
      "pg_partitioned_table", 3350,
      "partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector");
  builder.AddTable("pg_policy", 3256,
                   "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid "
                   "polqual:text polwithcheck:text");
  builder.AddTable("pg_statistic_ext", 3381,
                   "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid "
                   "stxstattarget:int4 stxkeys:int2vector stxkind:_char stxexprs:text");
  builder.AddTable("pg_publication", 6104,
                   "oid:oid pubname:name pubowner:oid puballtables:bool pubinsert:bool "
                   "pubupdate:bool pubdelete:bool pubtruncate:bool pubviaroot:bool");
  builder.AddTable("pg_publication_namespace", 6237, "oid:oid pnpubid:oid pnnspid:oid");
  builder.AddTable("pg_publication_rel", 6106,
                   "oid:oid prpubid:oid prrelid:oid prqual:text prattrs:int2vector");
  builder.AddTable("pg_trigger", 2620,
                   "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 "
                   "tgenabled:char tgisinternal:bool tgconstraint:oid");
  builder.AddTable("pg_rewrite", 2618, "oid:oid rulename:name ev_class:oid ev_enabled:char");
  builder.AddTable("pg_proc", 1255,
                   "oid:oid proname:name pronamespace:oid proowner:oid prokind:char "
                   "prorettype:oid proargtypes:oidvector");
  builder.AddTable("pg_opclass", 2616,
                   "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcintype:oid "
                   "opcdefault:bool");
  builder.AddTable("pg_tablespace", 1213, "oid:oid spcname:name spcowner:oid");
  builder.AddTable("pg_views", 0, "schemaname:name viewname:name viewowner:name definition:text");
  builder.AddTable("pg_matviews", 0,
                   "schemaname:name matviewname:name matviewowner:name definition:text");
}

}  // namespace

void AddCatalogTables(TableBuilder& builder) {
  AddEmptyTables(builder);
  builder.AddTable(
      "pg_type", 1247,
      "oid:oid typname:name typnamespace:oid=11 typowner:oid=10 typlen:int2 typbyval:bool "
      "typtype:char typcategory:char typispreferred:bool typisdefined:bool=t typdelim:char=, "
      "typrelid:oid=0 typelem:oid typarray:oid typinput:regproc typstorage:char typnotnull:bool=f "
      "typbasetype:oid=0 typtypmod:int4=-1 typndims:int4=0 typcollation:oid typdefault:text=null "
      "typacl:_text=null",
      ProduceTypes);
  builder.AddTable("pg_namespace", 2615, "oid:oid nspname:name nspowner:oid nspacl:_text",
                   ProduceSchemas);
  builder.AddTable(
      "pg_database", 1262,
      "oid:oid datname:name datdba:oid=10 encoding:int4=6 datlocprovider:char=c "
      "datistemplate:bool=f datallowconn:bool=t datconnlimit:int4=-1 dattablespace:oid=0 "
      "datcollate:text=C datctype:text=C.UTF-8 daticulocale:text=null datacl:_text=null",
      [](RowWriter& writer) {
        writer.AddRow({kDatabaseOid, writer.GetCatalog().GetDatabase().name});
      });
  builder.AddTable("pg_roles", 0,
                   "rolname:name rolsuper:bool rolinherit:bool=t rolcreaterole:bool "
                   "rolcreatedb:bool=f rolcanlogin:bool rolreplication:bool=f rolconnlimit:int4=-1 "
                   "rolpassword:text=******** rolvaliduntil:timestamptz=null rolbypassrls:bool=f "
                   "rolconfig:_text=null oid:oid",
                   ProduceRoles);
  builder.AddTable("pg_user", 0,
                   "usename:name usesysid:oid usecreatedb:bool=f usesuper:bool userepl:bool=f",
                   ProduceUsers);
  builder.AddTable("pg_auth_members", 1261,
                   "roleid:oid member:oid grantor:oid=10 admin_option:bool=f", ProduceRoleMembers);
  builder.AddTable("pg_am", 2601, "oid:oid amname:name amtype:char", [](RowWriter& writer) {
    writer.AddRow({kTableAccessMethod.oid, kTableAccessMethod.name, 't'});
    writer.AddRow({kIndexAccessMethod.oid, kIndexAccessMethod.name, 'i'});
  });
  builder.AddTable("pg_collation", 3456, "oid:oid collname:name=default collnamespace:oid=11",
                   [](RowWriter& writer) { writer.AddRow({kDefaultCollationOid}); });
}

}  // namespace tallydb::sql
