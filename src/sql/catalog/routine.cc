#include "sql/catalog/routine.h"

#include <algorithm>

#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr std::pair<std::string_view, PseudoType> kPseudoTypeNames[] = {
    {"anyarray", PseudoType::kAnyArray},
    {"trigger", PseudoType::kTrigger},
    {"event_trigger", PseudoType::kEventTrigger},
    {"anyelement", PseudoType::kAnyElement},
    {"anynonarray", PseudoType::kAnyNonArray},
    {"anyenum", PseudoType::kAnyEnum},
    {"anycompatible", PseudoType::kAnyCompatible},
    {"anycompatiblearray", PseudoType::kAnyCompatibleArray},
    {"anycompatiblenonarray", PseudoType::kAnyCompatibleNonArray},
};

}  // namespace

PseudoType FindPseudoType(std::string_view name) {
  for (const auto& [type_name, type] : kPseudoTypeNames) {
    if (type_name == name) return type;
  }
  return PseudoType::kNone;
}

std::string_view FindPseudoTypeName(Oid oid) {
  if (oid == kCstringTypeOid) return "cstring";
  if (oid == kInternalTypeOid) return "internal";
  if (oid == kAnyTypeOid) return "\"any\"";
  for (const auto& [name, type] : kPseudoTypeNames) {
    if (static_cast<Oid>(type) == oid) return name;
  }
  return {};
}

Oid SignatureType::GetOid() const {
  return pseudo_type == PseudoType::kNone ? GetTypeOid(type) : static_cast<Oid>(pseudo_type);
}

std::string SignatureType::Format() const {
  return pseudo_type == PseudoType::kNone ? FormatType(type)
                                          : std::string(FindPseudoTypeName(GetOid()));
}

bool Routine::IsPolymorphic() const {
  return std::ranges::any_of(parameters, &SignatureType::IsPolymorphic, &RoutineParameter::type);
}

bool Routine::ReturnsParameterRecord() const {
  return std::ranges::count_if(parameters, &RoutineParameter::IsOutput) > (IsProcedure() ? 0 : 1);
}

std::vector<Oid> Routine::ListInputTypeOids() const {
  std::vector<Oid> oids;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.IsInput()) oids.push_back(parameter.type.GetOid());
  }
  return oids;
}

std::string Routine::FormatSignature() const {
  std::vector<std::string> type_names;
  for (const RoutineParameter& parameter : parameters) {
    if (parameter.IsInput()) type_names.push_back(parameter.type.Format());
  }
  return fmt::format("{}({})", QuoteIdentifier(name), fmt::join(type_names, ","));
}

}  // namespace tallydb::sql
