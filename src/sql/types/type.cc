#include "sql/types/type.h"

#include <algorithm>
#include <array>

#include "sql/types/interval.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {
namespace {

// Indexed by TypeId.
constexpr std::array<TypeProperties, kScalarTypeCount> kTypeProperties = {{
    {"unknown", "unknown", 705, 0, -2, 'X', false, Representation::kBytes},
    {"bool", "boolean", 16, 1000, 1, 'B', true, Representation::kInteger},
    {"int2", "smallint", 21, 1005, 2, 'N', false, Representation::kInteger},
    {"int4", "integer", 23, 1007, 4, 'N', false, Representation::kInteger},
    {"int8", "bigint", 20, 1016, 8, 'N', false, Representation::kInteger},
    {"float4", "real", 700, 1021, 4, 'N', false, Representation::kFloat},
    {"float8", "double precision", 701, 1022, 8, 'N', true, Representation::kFloat},
    {"numeric", "numeric", 1700, 1231, -1, 'N', false, Representation::kNumeric},
    {"text", "text", 25, 1009, -1, 'S', true, Representation::kBytes},
    {"varchar", "character varying", 1043, 1015, -1, 'S', false, Representation::kBytes},
    {"bpchar", "character", 1042, 1014, -1, 'S', false, Representation::kBytes},
    {"bytea", "bytea", 17, 1001, -1, 'U', false, Representation::kBytes},
    {"uuid", "uuid", 2950, 2951, 16, 'U', false, Representation::kBytes},
    {"date", "date", 1082, 1182, 4, 'D', false, Representation::kInteger},
    {"timestamp", "timestamp without time zone", 1114, 1115, 8, 'D', false,
     Representation::kInteger},
    {"timestamptz", "timestamp with time zone", 1184, 1185, 8, 'D', true, Representation::kInteger},
    {"interval", "interval", 1186, 1187, 16, 'T', true, Representation::kBytes},
    {"json", "json", 114, 199, -1, 'U', false, Representation::kBytes},
    {"jsonb", "jsonb", 3802, 3807, -1, 'U', false, Representation::kBytes},
    {"name", "name", 19, 1003, 64, 'S', false, Representation::kBytes},
    {"char", "\"char\"", 18, 1002, 1, 'Z', false, Representation::kInteger},
    {"oid", "oid", 26, 1028, 4, 'N', true, Representation::kInteger},
    {"xid", "xid", 28, 1011, 4, 'U', false, Representation::kInteger},
    {"regclass", "regclass", 2205, 2210, 4, 'N', false, Representation::kInteger},
    {"regtype", "regtype", 2206, 2211, 4, 'N', false, Representation::kInteger},
    {"regnamespace", "regnamespace", 4089, 4090, 4, 'N', false, Representation::kInteger},
    {"regproc", "regproc", 24, 1008, 4, 'N', false, Representation::kInteger},
    {"int2vector", "int2vector", 22, 0, -1, 'A', false, Representation::kBytes},
    {"oidvector", "oidvector", 30, 0, -1, 'A', false, Representation::kBytes},
    {"void", "void", 2278, 0, 4, 'P', false, Representation::kInteger},
    {"record", "record", 2249, 2287, -1, 'P', false, Representation::kBytes},
    {"anyenum", "anyenum", 3500, 2277, 4, 'E', false, Representation::kBytes},
    {"regprocedure", "regprocedure", 2202, 2207, 4, 'N', false, Representation::kInteger},
    {"regrole", "regrole", 4096, 4097, 4, 'N', false, Representation::kInteger},

    {"time", "time without time zone", 1083, 1183, 8, 'D', false, Representation::kInteger},
    {"inet", "inet", 869, 1041, -1, 'I', true, Representation::kBytes},
    {"cidr", "cidr", 650, 651, -1, 'I', false, Representation::kBytes},
    {"bit", "bit", 1560, 1561, -1, 'V', false, Representation::kBytes},
    {"varbit", "bit varying", 1562, 1563, -1, 'V', true, Representation::kBytes},
    {"pg_lsn", "pg_lsn", 3220, 3221, 8, 'U', false, Representation::kBytes},
}};

constexpr std::string_view kUnsupportedTypeNames[] = {"timetz",
                                                      "money",

                                                      "macaddr",
                                                      "macaddr8",
                                                      "point",
                                                      "line",
                                                      "lseg",
                                                      "box",
                                                      "path",
                                                      "polygon",
                                                      "circle",
                                                      "xml",
                                                      "tsvector",
                                                      "tsquery",
                                                      "jsonpath",
                                                      "int4range",
                                                      "int8range",
                                                      "numrange",
                                                      "tsrange",
                                                      "tstzrange",
                                                      "daterange",
                                                      "int4multirange",
                                                      "int8multirange",
                                                      "nummultirange",
                                                      "tsmultirange",
                                                      "tstzmultirange",
                                                      "datemultirange",
                                                      "aclitem",
                                                      "cid",
                                                      "tid",

                                                      "regcollation",
                                                      "regconfig",
                                                      "regdictionary",
                                                      "regoper",
                                                      "regoperator",
                                                      "gtsvector",
                                                      "pg_brin_bloom_summary",
                                                      "pg_brin_minmax_multi_summary",
                                                      "pg_dependencies",
                                                      "pg_mcv_list",
                                                      "pg_ndistinct",
                                                      "pg_ddl_command",
                                                      "cstring",
                                                      "internal",
                                                      "any",
                                                      "anyarray",
                                                      "anyelement",
                                                      "anyenum",
                                                      "anynonarray",
                                                      "anyrange",
                                                      "anymultirange",
                                                      "anycompatible",
                                                      "anycompatiblearray",
                                                      "anycompatiblenonarray",
                                                      "anycompatiblerange",
                                                      "anycompatiblemultirange",
                                                      "trigger",
                                                      "event_trigger",
                                                      "fdw_handler",
                                                      "index_am_handler",
                                                      "table_am_handler",
                                                      "tsm_handler",
                                                      "language_handler",
                                                      "pg_node_tree",
                                                      "pg_snapshot",
                                                      "txid_snapshot"};

constexpr int32_t kMaximumStringLength = 10 * 1024 * 1024;
constexpr int32_t kMaximumNumericPrecision = 1000;
constexpr int32_t kMaximumSecondsPrecision = 6;

bool HasArrayFlag(TypeId type) { return (static_cast<uint8_t>(type) & kArrayTypeFlag) != 0; }

Result<int32_t> EncodeModifier(TypeId type, std::span<const int32_t> modifiers) {
  if (modifiers.empty()) return kNoTypeModifier;
  constexpr StatusCode kInvalid = StatusCode::kInvalidParameterValue;
  const int32_t first = modifiers[0];
  const size_t maximum_count = type == TypeId::kNumeric || type == TypeId::kInterval ? 2 : 1;
  switch (type) {
    case TypeId::kBit:
    case TypeId::kVarbit:
    case TypeId::kVarchar:
    case TypeId::kBpchar:
      if (modifiers.size() > maximum_count) break;
      if (first < 1 || first > kMaximumStringLength) {
        return MakeError(kInvalid, "length for type {} must be between 1 and {}", FormatType(type),
                         kMaximumStringLength);
      }
      return IsBitType(type) ? first : first + 4;
    case TypeId::kNumeric: {
      if (modifiers.size() > maximum_count) break;
      const int32_t scale = modifiers.size() == 2 ? modifiers[1] : 0;
      if (first < 1 || first > kMaximumNumericPrecision) {
        return MakeError(kInvalid, "NUMERIC precision {} must be between 1 and 1000", first);
      }
      if (scale < -kMaximumNumericPrecision || scale > kMaximumNumericPrecision) {
        return MakeError(kInvalid, "NUMERIC scale {} must be between -1000 and 1000", scale);
      }
      return (first << 16 | (scale & 0x7FF)) + 4;
    }
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
    case TypeId::kTime:
      if (modifiers.size() > maximum_count || first < 0) break;
      return std::min(first, kMaximumSecondsPrecision);
    case TypeId::kInterval:
      if (modifiers.size() > maximum_count || first <= 0 || first > kAllIntervalFields) break;
      if (modifiers.size() == 1) return first << 16 | kFullIntervalPrecision;
      if (modifiers[1] < 0) break;
      return first << 16 | std::min(modifiers[1], kMaximumSecondsPrecision);
    default:
      return MakeError(StatusCode::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                       GetTypeProperties(type).catalog_name);
  }
  return MakeError(kInvalid, "invalid type modifier for type {}", FormatType(type));
}

}  // namespace

const TypeProperties& GetTypeProperties(TypeId type) {
  return kTypeProperties[static_cast<uint8_t>(type)];
}

Representation GetRepresentation(TypeId type) {
  return HasArrayFlag(type) ? Representation::kBytes : GetTypeProperties(type).representation;
}

char GetTypeCategory(TypeId type) {
  return HasArrayFlag(type) ? 'A' : GetTypeProperties(type).category;
}

bool IsPreferredType(TypeId type) {
  return !HasArrayFlag(type) && GetTypeProperties(type).is_preferred;
}

Oid GetTypeOid(TypeId type) {
  return HasArrayFlag(type) ? GetTypeProperties(GetElementType(type)).array_oid
                            : GetTypeProperties(type).oid;
}

Oid GetTypeOid(const Type& type) {
  if (!type.descriptor || type.descriptor->oid == 0) return GetTypeOid(type.id);
  return IsArrayOfDescribedType(type) ? type.descriptor->array_oid : type.descriptor->oid;
}

bool Type::operator==(const Type& other) const {
  if (id != other.id || modifier != other.modifier) return false;
  return descriptor == other.descriptor ||
         (descriptor && other.descriptor && descriptor->oid == other.descriptor->oid &&
          descriptor->fields == other.descriptor->fields);
}

int16_t GetTypeSizeBytes(TypeId type) {
  return HasArrayFlag(type) ? int16_t{-1} : GetTypeProperties(type).size_bytes;
}

bool IsValidType(TypeId type) {
  return (static_cast<uint8_t>(type) & ~kArrayTypeFlag) < kScalarTypeCount && GetTypeOid(type) != 0;
}

bool IsComparableType(TypeId type) {
  const TypeId element = GetElementType(type);
  return element != TypeId::kJson && element != TypeId::kVoid;
}

std::optional<TypeId> FindTypeByOid(Oid oid) {
  for (uint8_t index = 0; index < kScalarTypeCount && oid != 0; ++index) {
    if (kTypeProperties[index].oid == oid) return TypeId{index};
    if (kTypeProperties[index].array_oid == oid) return MakeArrayType(TypeId{index});
  }
  return std::nullopt;
}

Result<Type> ResolveTypeName(std::string_view name, std::span<const int32_t> modifiers,
                             bool is_array) {
  // The catalog name of an array type is that of its element after an underscore.
  const bool has_array_prefix = name.starts_with('_');
  const std::string_view element_name = name.substr(has_array_prefix ? 1 : 0);
  const auto* properties =
      std::ranges::find(kTypeProperties, element_name, &TypeProperties::catalog_name);
  if ((element_name == "refcursor" || element_name == "xid8") && modifiers.empty()) {
    const Type& type = element_name == "xid8" ? GetXid8Type() : GetRefcursorType();
    return is_array || has_array_prefix ? MakeArrayType(type) : type;
  }
  if (properties == kTypeProperties.end() || properties == &GetTypeProperties(TypeId::kEnum)) {
    if (std::ranges::count(kUnsupportedTypeNames, element_name) > 0) {
      return MakeError(StatusCode::kFeatureNotSupported, "type \"{}\" is not supported", name);
    }
    return MakeError(StatusCode::kUndefinedObject, "type \"{}\" does not exist", name);
  }
  const TypeId element{static_cast<uint8_t>(properties - kTypeProperties.begin())};
  ASSIGN_OR_RETURN(const int32_t modifier, EncodeModifier(element, modifiers));
  if (!is_array && !has_array_prefix) return Type{element, modifier};
  if (properties->array_oid == 0) {
    return MakeError(StatusCode::kUndefinedObject, "type \"{}[]\" does not exist", element_name);
  }
  return Type{MakeArrayType(element), modifier};
}

std::string FormatType(const Type& type) {
  if (type.descriptor && type.descriptor->oid != 0) {
    return type.descriptor->sql_name + (IsArrayOfDescribedType(type) ? "[]" : "");
  }
  if (HasArrayFlag(type.id)) return FormatType({GetElementType(type.id), type.modifier}) + "[]";
  const std::string_view name = GetTypeProperties(type.id).sql_name;
  if (type.modifier < 0) return std::string(name);
  switch (type.id) {
    case TypeId::kVarchar:
    case TypeId::kBpchar:
      return fmt::format("{}({})", name, GetModifierLength(type.modifier));
    case TypeId::kBit:
    case TypeId::kVarbit:
      return fmt::format("{}({})", name, type.modifier);
    case TypeId::kNumeric:
      return fmt::format("numeric({},{})", GetModifierPrecision(type.modifier),
                         GetModifierScale(type.modifier));
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
    case TypeId::kTime:
      return fmt::format("{}({}){}", name.substr(0, name.find(' ')), type.modifier,
                         name.substr(name.find(' ')));
    case TypeId::kInterval:
      return FormatIntervalType(type.modifier);
    default:
      return std::string(name);
  }
}

}  // namespace tallydb::sql
