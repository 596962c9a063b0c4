#pragma once

// Functions and procedures.

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/catalog/schema_objects.h"
#include "sql/types/cast.h"

namespace tallydb::sql {

// The types that only a signature can have. The values are their OIDs.
enum class PseudoType : uint16_t {
  kNone = 0,
  kAnyArray = 2277,
  kTrigger = 2279,
  kAnyElement = 2283,
  kAnyNonArray = 2776,
  kAnyEnum = 3500,
  kEventTrigger = 3838,
  kAnyCompatible = 5077,
  kAnyCompatibleArray = 5078,
  kAnyCompatibleNonArray = 5079,
};

// The types that only built-in functions have.
inline constexpr Oid kCstringTypeOid = 2275;
inline constexpr Oid kInternalTypeOid = 2281;
inline constexpr Oid kAnyTypeOid = 2276;

// Returns kNone for any other name.
PseudoType FindPseudoType(std::string_view name);
// Returns an empty view if `oid` is not that of a PseudoType.
std::string_view FindPseudoTypeName(Oid oid);

struct SignatureType {
  Type type;  // Has no modifier. Unused unless `pseudo_type` is kNone.
  PseudoType pseudo_type = PseudoType::kNone;

  bool IsPolymorphic() const {
    return pseudo_type != PseudoType::kNone && pseudo_type != PseudoType::kTrigger &&
           pseudo_type != PseudoType::kEventTrigger;
  }
  bool IsPolymorphicArray() const {
    return pseudo_type == PseudoType::kAnyArray || pseudo_type == PseudoType::kAnyCompatibleArray;
  }
  // True for the family of anycompatible, which is resolved apart from that of anyelement.
  bool IsCompatibleFamily() const { return pseudo_type >= PseudoType::kAnyCompatible; }
  Oid GetOid() const;
  std::string Format() const;
};

// The values of these enumerations are those of pg_proc.
enum class ParameterMode : char {
  kIn = 'i',
  kOut = 'o',
  kInOut = 'b',
  kVariadic = 'v',
  kTable = 't'
};
enum class RoutineKind : char { kFunction = 'f', kProcedure = 'p', kAggregate = 'a' };
enum class RoutineLanguage : uint16_t { kSql = 14, kPlpgsql = 13001 };

struct RoutineParameter {
  std::string name;  // Can be empty.
  ParameterMode mode = ParameterMode::kIn;
  SignatureType type;
  std::string default_expression;                                 // Empty if there is none.
  ConversionRules conversion_rules = ConversionRules::kVersion2;  // Of `default_expression`.

  bool IsInput() const { return mode != ParameterMode::kOut && mode != ParameterMode::kTable; }
  bool IsOutput() const { return mode != ParameterMode::kIn && mode != ParameterMode::kVariadic; }
};

// Each function is a bound reference (bound_text.h) or the name of a built-in function.
struct AggregateDefinition {
  SignatureType state_type;
  std::string transition_function;
  std::string final_function;  // Can be empty.
  std::optional<std::string> initial_value;
};

struct Routine {
  static constexpr double kDefaultSetRowCount = 1000;

  ObjectId id = kNoObjectId;
  std::string name;
  ObjectId schema_id = kPublicSchemaOid;
  RoutineKind kind = RoutineKind::kFunction;
  RoutineLanguage language = RoutineLanguage::kSql;
  std::vector<RoutineParameter> parameters;
  // A record without fields if there are several output parameters, or one in a procedure.
  SignatureType result_type = {{TypeId::kVoid}};
  bool returns_set = false;
  Volatility volatility = Volatility::kVolatile;
  bool is_strict = false;
  bool is_security_definer = false;
  std::vector<std::pair<std::string, std::string>> settings;  // The SET clauses.
  std::string body;
  // These four are only reported: no plan depends on them.
  bool is_leakproof = false;
  char parallel_safety = 'u';
  double cost = 100;
  double row_count = 0;
  AccessControl access;
  std::string comment;
  ObjectId extension_id = kNoObjectId;
  AggregateDefinition aggregate;
  bool has_version5_definition = false;  // Its body was defined at that group format or later.

  // False if its variables and fields all have the default collation, as before group format 5,
  // because the entries of an index can depend on that.
  bool PropagatesCollations() const {
    return has_version5_definition || IsTriggerFunction() || id == kNoObjectId;
  }
  bool IsProcedure() const { return kind == RoutineKind::kProcedure; }
  bool IsTriggerFunction() const { return result_type.pseudo_type == PseudoType::kTrigger; }
  bool IsEventTriggerFunction() const {
    return result_type.pseudo_type == PseudoType::kEventTrigger;
  }
  bool IsAggregate() const { return kind == RoutineKind::kAggregate; }
  bool IsPolymorphic() const;
  // True if the result is a record of the output parameters.
  bool ReturnsParameterRecord() const;
  std::string_view GetKindName() const { return IsProcedure() ? "procedure" : "function"; }
  // The OIDs that, with the schema and name, identify the routine.
  std::vector<Oid> ListInputTypeOids() const;
  // Returns, for example, "transfer(bigint,numeric)".
  std::string FormatSignature() const;
};

}  // namespace tallydb::sql
