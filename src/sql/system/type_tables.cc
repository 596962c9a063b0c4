#include "sql/deparser/definitions.h"
#include "sql/names/builtin_functions.h"
#include "sql/system/table_builder.h"
#include "sql/system/type_representations.h"

namespace tallydb::sql {
namespace {

char GetListedTypeCategory(const Type& type, char kind) {
  if (type == GetRefcursorType() || type == GetXid8Type()) return 'U';
  return kind == 'c' ? 'C' : GetTypeCategory(type.id);
}

struct TypeOrigin {
  std::string_view name;
  ObjectId schema_id = kCatalogSchemaOid;
  ObjectId owner_id = kBootstrapRoleId;
  ObjectId table_id = kNoObjectId;
  const UserType* domain = nullptr;
  Value access_list;
};

std::vector<Oid> ListTypeFunctionOids(const Type& type) {
  std::vector<Oid> oids;
  for (const std::string& name : ListTypeFunctionNames(type))
    oids.push_back(FindBuiltinFunctions(name).front().oid);
  return oids;
}

// Adds the rows of `type` and of its array type. `kind` is pg_type.typtype.
void AddTypeRows(RowWriter& writer, const Type& type, char kind, const TypeOrigin& origin) {
  const Oid oid = GetTypeOid(type);
  const Oid array_oid = IsArrayType(type.id) ? 0 : GetTypeOid(MakeArrayType(type));
  const Oid collation = GetCollationOid({.type = type});
  const int16_t size_bytes = GetTypeSizeBytes(type.id);
  const UserType* domain = origin.domain;
  const std::string default_text = domain != nullptr ? domain->default_expression : "";
  std::vector<Oid> functions = ListTypeFunctionOids(type);
  writer.AddRow({oid,
                 origin.name,
                 origin.schema_id,
                 origin.owner_id,
                 size_bytes,
                 size_bytes > 0 && size_bytes <= 8,
                 kind,
                 GetListedTypeCategory(type, kind),
                 !type.descriptor && IsPreferredType(type.id),
                 origin.table_id,
                 IsArrayType(type.id) && domain == nullptr ? GetTypeOid(GetElementType(type)) : 0,
                 array_oid,
                 functions[0],
                 functions[1],
                 functions[2],
                 functions[3],
                 GetTypeAlignment(type.id),
                 GetTypeStorage(type.id),
                 domain != nullptr && domain->is_not_null,
                 domain != nullptr ? GetTypeOid(domain->base_type) : 0,
                 domain != nullptr ? GetDeclaredModifier(domain->base_type) : kNoTypeModifier,
                 collation,
                 MakeNullIfEmpty(default_text),
                 MakeNullIfEmpty(FormatExpressionText(writer.GetSchemaContext(), {}, default_text)),
                 origin.access_list});
  if (array_oid == 0) return;
  functions = ListTypeFunctionOids(MakeArrayType(type));
  writer.AddRow({array_oid,
                 fmt::format("_{}", origin.name),
                 origin.schema_id,
                 origin.owner_id,
                 -1,
                 false,
                 kind == 'p' ? 'p' : 'b',
                 kind == 'p' ? 'P' : 'A',
                 false,
                 0,
                 oid,
                 0,
                 functions[0],
                 functions[1],
                 functions[2],
                 functions[3],
                 GetTypeAlignment(MakeArrayType(type.id)),
                 'x',
                 false,
                 0,
                 kNoTypeModifier,
                 collation,
                 std::nullopt,
                 std::nullopt,
                 std::nullopt});
}

void ProduceTypes(RowWriter& writer) {
  const Catalog& catalog = writer.GetCatalog();
  for (uint8_t id = 0; id < kScalarTypeCount; ++id) {
    if (TypeId{id} == TypeId::kEnum) continue;
    const TypeProperties& properties = GetTypeProperties(TypeId{id});
    AddTypeRows(writer, {TypeId{id}},
                properties.category == 'P' || properties.category == 'X' ? 'p' : 'b',
                {properties.catalog_name});
  }
  AddTypeRows(writer, GetRefcursorType(), 'b', {"refcursor"});

  AddTypeRows(writer, GetXid8Type(), 'b', {"xid8"});
  for (const auto& [id, table] : catalog.GetTablesOfAllKinds()) {
    AddTypeRows(writer, table->row_type, 'c',
                {table->name, table->schema_id, table->access.owner_id, id, nullptr,
                 table->kind == TableKind::kCompositeType
                     ? MakeObjectAccessList(catalog, id, writer.GetArena())
                     : Value()});
  }
  for (const auto& [id, type] : catalog.GetUserTypes()) {
    const bool is_domain = type->kind == TypeKind::kDomain;
    AddTypeRows(
        writer, type->type, is_domain ? 'd' : 'e',
        {type->name, type->schema_id, type->access.owner_id, kNoObjectId,
         is_domain ? type.get() : nullptr, MakeObjectAccessList(catalog, id, writer.GetArena())});
  }
}

void ProduceEnumLabels(RowWriter& writer) {
  for (const auto& [id, type] : writer.GetCatalog().GetUserTypes()) {
    int position = 0;
    for (const EnumLabel& label : type->labels)
      writer.AddRow({label.id, id, Value::MakeFloat8(++position), label.name});
  }
}

}  // namespace

void AddTypeTables(TableBuilder& builder) {
  builder.AddTable("pg_type", 1247,
                   "oid:oid typname:name typnamespace:oid typowner:oid typlen:int2 typbyval:bool "
                   "typtype:char typcategory:char typispreferred:bool typisdefined:bool=t "
                   "typdelim:char=, typrelid:oid typsubscript:regproc=0 typelem:oid typarray:oid "
                   "typinput:regproc typoutput:regproc typreceive:regproc typsend:regproc "
                   "typmodin:regproc=0 typmodout:regproc=0 typanalyze:regproc=0 typalign:char "
                   "typstorage:char typnotnull:bool typbasetype:oid typtypmod:int4 typndims:int4=0 "
                   "typcollation:oid typdefaultbin:text typdefault:text typacl:_text",
                   ProduceTypes);
  builder.AddTable("pg_enum", 3501, "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name",
                   ProduceEnumLabels);
}

}  // namespace tallydb::sql
