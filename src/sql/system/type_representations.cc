#include "sql/system/type_representations.h"

#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

constexpr Oid kFirstOperatorClassOid = 10000;

struct OperatorClass {
  std::string name;
  Oid type_oid = 0;
  bool is_default = true;
  bool is_inverted = false;
};

const std::vector<OperatorClass>& GetOperatorClasses() {
  using enum TypeId;
  static const std::vector<OperatorClass> kClasses = [] {
    constexpr auto kAnyArrayOid = static_cast<Oid>(PseudoType::kAnyArray);
    std::vector<OperatorClass> classes = {{"array_ops", kAnyArrayOid},
                                          {"array_ops", kAnyArrayOid, true, true},
                                          {"enum_ops", GetTypeOid(kEnum)},
                                          {"jsonb_ops", GetTypeOid(kJsonb), true, true},
                                          {"jsonb_path_ops", GetTypeOid(kJsonb), false, true},
                                          {"gin_trgm_ops", GetTypeOid(kText), false, true},
                                          {"text_pattern_ops", GetTypeOid(kText), false},
                                          {"varchar_pattern_ops", GetTypeOid(kText), false},
                                          {"bpchar_pattern_ops", GetTypeOid(kBpchar), false}};
    for (const TypeId type :
         {kBool,     kInt2,   kInt4,   kInt8,         kFloat4, kFloat8,    kNumeric,
          kText,     kBpchar, kBytea,  kUuid,         kDate,   kTimestamp, kTimestampTz,
          kInterval, kJsonb,  kName,   kInternalChar, kOid,    kRecord,    kTime,
          kInet,     kBit,    kVarbit, kLsn})
      classes.push_back(
          {fmt::format("{}_ops", GetTypeProperties(type).catalog_name), GetTypeOid(type)});
    return classes;
  }();
  return kClasses;
}

Oid GetOperatorClassTypeOid(TypeId type) {
  if (IsArrayType(type)) return static_cast<Oid>(PseudoType::kAnyArray);
  if (IsOidAliasType(type)) return GetTypeOid(TypeId::kOid);
  if (IsNetworkType(type)) return GetTypeOid(TypeId::kInet);
  return GetTypeOid(type == TypeId::kVarchar ? TypeId::kText : type);
}

void ProduceOperatorClasses(RowWriter& writer) {
  for (Oid oid = kFirstOperatorClassOid; const OperatorClass& entry : GetOperatorClasses())
    writer.AddRow({oid++, entry.is_inverted ? IndexMethod::kGin : IndexMethod::kBtree, entry.name,
                   entry.type_oid, entry.is_default});
}

}  // namespace

char GetTypeAlignment(TypeId type) {
  const TypeId element = GetElementType(type);
  if (GetTypeSizeBytes(element) == 8 || element == TypeId::kInterval || element == TypeId::kRecord)
    return 'd';
  const int16_t size_bytes = GetTypeSizeBytes(type);
  if (size_bytes == 2) return 's';
  return size_bytes == 4 || size_bytes == -1 ? 'i' : 'c';
}

char GetTypeStorage(TypeId type) {
  if (type == TypeId::kNumeric || IsNetworkType(type)) return 'm';
  return GetTypeSizeBytes(type) == -1 && type != TypeId::kInt2Vector && type != TypeId::kOidVector
             ? 'x'
             : 'p';
}

Oid GetOperatorClassOid(TypeId type, std::string_view name, bool is_inverted) {
  Oid result = 0;
  for (Oid oid = kFirstOperatorClassOid; const OperatorClass& entry : GetOperatorClasses()) {
    const bool matches = name.empty()
                             ? entry.is_default && entry.type_oid == GetOperatorClassTypeOid(type)
                             : entry.name == name;
    if (matches && (result == 0 || entry.is_inverted == is_inverted)) result = oid;
    ++oid;
  }
  return result;
}

void AddOperatorClassTable(TableBuilder& builder) {
  builder.AddTable("pg_opclass", 2616,
                   "oid:oid opcmethod:oid opcname:name opcnamespace:oid=11 opcowner:oid=10 "
                   "opcfamily:oid=0 opcintype:oid opcdefault:bool opckeytype:oid=0",
                   ProduceOperatorClasses);
}

}  // namespace tallydb::sql
