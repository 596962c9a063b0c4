// The part of BodyParser that reads variables, their types, and references to them.

#include "base/fiber.h"
#include "sql/analyzer/routine_resolution.h"
#include "sql/names/name_resolver.h"
#include "sql/plpgsql/body_parser.h"
#include "sql/types/text_format.h"

namespace tallydb::sql::plpgsql {
namespace {

// Name resolution is linear in the number of visible names.
constexpr size_t kMaximumVariableCount = 10'000;

}  // namespace

VariableIndex BodyParser::DeclareVariable(Variable variable) {
  const VariableIndex index = variables_.AddVariable(std::move(variable));
  variables_.AddName(variables_.GetVariable(index).name, index);
  return index;
}

Result<std::string> BodyParser::ParseNewName() {
  if (variables_.GetVariableCount() >= kMaximumVariableCount) {
    return MakeError(StatusCode::kProgramLimitExceeded, "a routine can have at most {} variables",
                     kMaximumVariableCount);
  }
  if (variables_.HasNameInInnermostScope(tokens_.Peek().text)) {
    return tokens_.MakeSyntaxError("duplicate declaration");
  }
  YieldIfTimeSliceExpired();
  return tokens_.ReadIdentifier();
}

Status BodyParser::ParseDeclaration(Block& block) {
  const int line_number = tokens_.Peek().line_number;
  ASSIGN_OR_RETURN(std::string name, ParseNewName());
  if (tokens_.Accept("alias")) return ParseAlias(name);
  Declaration declaration;
  if (tokens_.Peek().Is("cursor") || tokens_.Peek().Is("scroll") || tokens_.Peek().Is("no")) {
    ASSIGN_OR_RETURN(declaration, ParseCursorDeclaration(name));
  } else {
    const bool is_constant = tokens_.Accept("constant");
    ASSIGN_OR_RETURN(Variable variable, ParseVariableType(std::move(name), {";", "collate", "not",
                                                                            "=", ":=", "default"}));
    if (tokens_.Accept("collate")) return MakeUnsupportedError("COLLATE in a declaration");
    variable.is_constant = is_constant;
    variable.is_not_null = tokens_.Accept("not");
    if (variable.is_not_null) RETURN_IF_ERROR(tokens_.Expect("null"));
    if (tokens_.AcceptAssignmentOperator() || tokens_.Accept("default")) {
      ASSIGN_OR_RETURN(declaration.initial_value, sql_.ReadExpression({";"}));
    } else if (variable.is_not_null) {
      return MakeError(StatusCode::kNullValueNotAllowed,
                       "variable \"{}\" must have a default value, since it's declared NOT NULL",
                       variable.name);
    }
    declaration.variable = DeclareVariable(std::move(variable));
  }
  declaration.line_number = line_number;
  block.declarations.push_back(std::move(declaration));
  return tokens_.Expect(";");
}

Status BodyParser::ParseAlias(std::string_view name) {
  RETURN_IF_ERROR(tokens_.Expect("for"));
  ASSIGN_OR_RETURN(const DottedName names, tokens_.ReadDottedName());
  const auto match = variables_.FindVariable(variables_.GetCurrentNames(), names);
  if (!match) {
    return MakeError(StatusCode::kUndefinedObject, "variable \"{}\" does not exist",
                     fmt::join(names, "."));
  }
  variables_.AddName(name, match->variable);
  return tokens_.Expect(";");
}

Result<Declaration> BodyParser::ParseCursorDeclaration(const std::string& name) {
  RETURN_IF_ERROR(ParseScrollOption());
  RETURN_IF_ERROR(tokens_.Expect("cursor"));
  BoundCursor cursor;
  variables_.BeginScope(name);
  if (tokens_.Accept("(")) {
    do {
      ASSIGN_OR_RETURN(std::string parameter_name, ParseNewName());
      ASSIGN_OR_RETURN(Variable parameter,
                       ParseVariableType(std::move(parameter_name), {")", ","}));
      cursor.parameters.push_back(DeclareVariable(std::move(parameter)));
    } while (tokens_.Accept(","));
    tokens_.Read();
  }
  if (!tokens_.Accept("is")) RETURN_IF_ERROR(tokens_.Expect("for"));
  ASSIGN_OR_RETURN(cursor.query, sql_.ReadStatement({";"}));
  variables_.EndScope();
  Declaration declaration{DeclareVariable({name, GetRefcursorType()})};
  ASSIGN_OR_RETURN(declaration.initial_value, sql_.MakeExpression(QuoteLiteral(name)));
  bound_cursors_[declaration.variable] = std::move(cursor);
  return declaration;
}

Status BodyParser::ParseScrollOption() {
  if (tokens_.Accept("scroll")) return MakeUnsupportedError("a SCROLL cursor");
  return tokens_.Accept("no") ? tokens_.Expect("scroll") : Status();
}

Result<Variable> BodyParser::ParseVariableType(std::string name, Terminators terminators) {
  size_t name_length = 1;
  while (tokens_.Peek(name_length).Is(".")) name_length += 2;
  Variable variable;
  Type& type = variable.type;
  if (tokens_.Peek(name_length).Is("%")) {
    ASSIGN_OR_RETURN(const DottedName names, tokens_.ReadDottedName());
    RETURN_IF_ERROR(tokens_.Expect("%"));
    const bool is_row_type = tokens_.Accept("rowtype");
    if (!is_row_type) RETURN_IF_ERROR(tokens_.Expect("type"));
    ASSIGN_OR_RETURN(variable, ResolveReferencedType(names, is_row_type));
  } else {
    ASSIGN_OR_RETURN(const std::string text, sql_.ReadText(terminators));
    if (text.empty()) return tokens_.MakeSyntaxError("missing data type declaration");
    ASSIGN_OR_RETURN(const auto tree,
                     ParseEmbeddedText(fmt::format("SELECT CAST(NULL AS {})", text)));
    summary_.trees.push_back(tree);
    ASSIGN_OR_RETURN(const SignatureType declared,
                     ResolveSignatureType(catalog_, *tree->GetExpression().type_cast->type_name));
    type = declared.type;
    if (type.id == TypeId::kUnknown || type.id == TypeId::kVoid ||
        type == Type{MakeArrayType(TypeId::kRecord)}) {
      return MakeError(StatusCode::kFeatureNotSupported, "variable \"{}\" has pseudo-type {}", name,
                       declared.Format());
    }
  }
  variable.name = std::move(name);
  variable.has_dynamic_type = type.id == TypeId::kRecord && FindFields(type) == nullptr;
  return variable;
}

// The result has only a type and a collation.
Result<Variable> BodyParser::ResolveReferencedType(const DottedName& names,
                                                   bool is_row_type) const {
  const auto match = variables_.FindVariable(variables_.GetCurrentNames(), names);
  if (!is_row_type && match && match->name_count == names.size()) {
    const Variable& referenced = variables_.GetVariable(match->variable);
    return Variable{.type = referenced.type, .has_c_collation = referenced.has_c_collation};
  }
  summary_.type_references.push_back({{names.begin(), names.end()}, is_row_type});
  if (is_row_type) {
    ASSIGN_OR_RETURN(Type type, ResolveRowType(catalog_, names));
    return Variable{.type = std::move(type)};
  }
  const Result<const Column*> column = ResolveDottedColumn(catalog_, names);
  if (column.IsOk())
    return Variable{.type = (*column)->type, .has_c_collation = (*column)->has_c_collation};
  if (column.GetStatus().GetCode() == StatusCode::kFeatureNotSupported) return column.GetStatus();
  return MakeError(StatusCode::kSyntaxError, "invalid type name \"{}%TYPE\": {}",
                   fmt::join(names, "."), column.GetStatus().GetMessage());
}

Result<VariableTable::Match> BodyParser::ResolveVariable(const DottedName& names) const {
  if (const auto match = variables_.FindVariable(variables_.GetCurrentNames(), names))
    return *match;
  return MakeError(StatusCode::kSyntaxError, "\"{}\" is not a known variable",
                   fmt::join(names, "."));
}

Result<Target> BodyParser::ResolveTarget(const DottedName& names) const {
  ASSIGN_OR_RETURN(const VariableTable::Match match, ResolveVariable(names));
  RETURN_IF_ERROR(variables_.GetVariable(match.variable).CheckIsAssignable());
  Target target{match.variable};
  for (const std::string_view field_name : std::span(names).subspan(match.name_count)) {
    target.steps.push_back({std::string(field_name)});
  }
  return target;
}

Result<Target> BodyParser::ParseTarget() {
  ASSIGN_OR_RETURN(const DottedName names, tokens_.ReadDottedName());
  return ResolveTarget(names);
}

Result<std::vector<BodyParser::DottedName>> BodyParser::ParseNameList() {
  std::vector<DottedName> names;
  do {
    ASSIGN_OR_RETURN(names.emplace_back(), tokens_.ReadDottedName());
  } while (tokens_.Accept(","));
  return names;
}

Result<RowTarget> BodyParser::ResolveRowTarget(std::span<const DottedName> names) const {
  RETURN_IF_ERROR(CheckListSize(names.size(), "INTO variables"));
  RowTarget targets;
  for (const DottedName& name : names) {
    ASSIGN_OR_RETURN(targets.emplace_back(), ResolveTarget(name));
  }
  if (targets.size() > 1 && targets[0].steps.empty() &&
      variables_.GetVariable(targets[0].variable).IsRow()) {
    return Status(StatusCode::kSyntaxError,
                  "record variable cannot be part of multiple-item INTO list");
  }
  return targets;
}

Result<IntoClause> BodyParser::ParseIntoClause() {
  IntoClause into{.is_strict = tokens_.Accept("strict")};
  ASSIGN_OR_RETURN(const std::vector<DottedName> names, ParseNameList());
  ASSIGN_OR_RETURN(into.target, ResolveRowTarget(names));
  return into;
}

}  // namespace tallydb::sql::plpgsql
