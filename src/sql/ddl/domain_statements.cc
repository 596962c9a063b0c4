#include "sql/ddl/domain_statements.h"

#include <set>

#include "sql/catalog/bound_text.h"
#include "sql/ddl/object_lookup.h"
#include "sql/executor/index_builds/table_operations.h"
#include "sql/names/object_names.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

Status SetDomainDefault(SchemaEditor& editor, UserType& domain, const ParseNode* expression) {
  domain.default_expression.clear();
  if (expression == nullptr) return MakeOkStatus();
  ASSIGN_OR_RETURN(const auto properties,
                   AnalyzeColumnDefault(*expression, {domain.name, domain.base_type},
                                        editor.GetSchemaContext()));
  ASSIGN_OR_RETURN(
      domain.default_expression,
      editor.FormatExpression(*expression, properties.bindings, domain.conversion_rules));
  return MakeOkStatus();
}

Status AddDomainCheck(SchemaEditor& editor, UserType& domain,
                      const PgQuery__Constraint& constraint) {
  if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_CHECK || constraint.is_no_inherit) {
    return {StatusCode::kSyntaxError, "this kind of constraint is not possible for domains"};
  }
  CheckConstraint check{.name = constraint.conname, .is_validated = !constraint.skip_validation};
  if (FindByName(domain.checks, check.name) != nullptr) {
    return MakeError(StatusCode::kDuplicateObject,
                     "constraint \"{}\" for domain \"{}\" already exists", check.name, domain.name);
  }
  for (int attempt = 0; check.name.empty() || FindByName(domain.checks, check.name) != nullptr;
       ++attempt) {
    check.name = MakeObjectName(domain.name, "", "check", attempt);
  }
  ASSIGN_OR_RETURN(
      const auto properties,
      AnalyzeCheckConstraint(*constraint.raw_expr, {.columns = {{"value", domain.base_type}}},
                             editor.GetSchemaContext()));
  for (const auto& [location, oid] : properties.bindings.objects) {
    const std::optional<Type> type = editor.GetCatalog().FindType(oid);
    if (type && ContainsType(*type, domain.id))
      return MakeUnsupportedError("a constraint that uses its own domain");
  }
  ASSIGN_OR_RETURN(
      check.expression,
      editor.FormatExpression(*constraint.raw_expr, properties.bindings, check.conversion_rules));
  ASSIGN_OR_RETURN(check.id, editor.AllocateId());
  domain.checks.push_back(std::move(check));
  std::ranges::sort(domain.checks, {}, &CheckConstraint::name);
  return MakeOkStatus();
}

// Keeps new columns from getting the domain, and rows with it from being written.
Status LockDomainUsers(SchemaEditor& editor, ObjectId domain_id) {
  std::set<ObjectId> locked_ids;
  for (size_t previous_count = SIZE_MAX; locked_ids.size() != previous_count;) {
    previous_count = locked_ids.size();
    for (const auto objects = editor.GetCatalog().GetObjects();
         const auto& [id, object] : objects) {
      const Table* table = std::get_if<Table>(object.get());
      const UserType* type = std::get_if<UserType>(object.get());
      if (((table != nullptr && ContainsType(table->row_type, domain_id)) ||
           (type != nullptr && ContainsType(type->type, domain_id))) &&
          locked_ids.insert(id).second) {
        RETURN_IF_ERROR(
            editor.LockObject(id, table != nullptr && table->kind != TableKind::kCompositeType
                                      ? TableLockMode::kShare
                                      : TableLockMode::kAccessExclusive));
      }
    }
  }
  return MakeOkStatus();
}

// Stores `domain` after checking the stored values against its validated constraints.
Status ValidateAndPutDomain(SchemaEditor& editor, const UserType& domain) {
  RETURN_IF_ERROR(LockDomainUsers(editor, domain.id));
  UserType validated = domain;
  std::erase_if(validated.checks, [](const CheckConstraint& check) { return !check.is_validated; });
  editor.Put(std::move(validated));
  const Catalog catalog = editor.GetCatalog().CopyForStoredDefinitions();
  for (const auto& [id, table] : catalog.GetTables()) {
    for (const Column& column : table->columns) {
      if (!ContainsType(column.type, domain.id)) continue;
      if (ContainsType(GetBaseType(column.type), domain.id)) {
        return MakeUnsupportedError(
            fmt::format("a new constraint of a domain inside column \"{}\" of table \"{}\"",
                        column.name, table->name));
      }
      const std::string conversion = fmt::format(
          "num_nulls({}::{}::{}) >= 0", QuoteIdentifier(column.name),
          IsUserDefinedType(domain.base_type) ? FormatBoundReference(GetTypeOid(domain.base_type))
                                              : FormatTypeReference(catalog, domain.base_type),
          FormatBoundReference(domain.id));
      Status status =
          ValidateCheck(catalog, *table, {.expression = conversion}, editor.GetEnvironment());
      if (!status.IsOk())
        return std::move(status).WithDetail(fmt::format(
            "The value is in column \"{}\" of table \"{}\".", column.name, table->name));
    }
  }
  editor.Put(domain);
  return MakeOkStatus();
}

}  // namespace

Status CreateDomain(SchemaEditor& editor, const PgQuery__CreateDomainStmt& statement) {
  if (statement.coll_clause != nullptr) return MakeUnsupportedError("COLLATE in CREATE DOMAIN");
  ASSIGN_OR_RETURN(UserType domain, BeginCreateUserType(editor, PARSE_LIST(statement, domainname),
                                                        TypeKind::kDomain));
  ASSIGN_OR_RETURN(domain.base_type, ResolveTypeNode(editor.GetCatalog(), *statement.type_name));
  if (!IsStorableType(domain.base_type)) {
    return MakeError(StatusCode::kDatatypeMismatch, "\"{}\" is not a valid base type for a domain",
                     FormatType(domain.base_type));
  }
  RETURN_IF_ERROR(editor.CheckTypeUsage(domain.base_type));
  if (const UserType* base = editor.GetCatalog().FindUserType(GetTypeOid(domain.base_type))) {
    domain.default_expression = base->default_expression;
    domain.conversion_rules = base->conversion_rules;
  }
  std::multiset<PgQuery__ConstrType> types;
  for (const ParseNode* node : PARSE_LIST(statement, constraints)) {
    const PgQuery__Constraint& constraint = *node->constraint;
    types.insert(constraint.contype);
    if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
      RETURN_IF_ERROR(SetDomainDefault(editor, domain, constraint.raw_expr));
    } else if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
      domain.is_not_null = true;
    } else if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
      RETURN_IF_ERROR(AddDomainCheck(editor, domain, constraint));
    }
  }
  if (types.count(PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) > 1 ||
      (domain.is_not_null && types.contains(PG_QUERY__CONSTR_TYPE__CONSTR_NULL))) {
    return {StatusCode::kSyntaxError, "conflicting DEFAULT or NULL/NOT NULL declarations"};
  }
  editor.Put(std::move(domain));
  return MakeOkStatus();
}

Status AlterDomain(SchemaEditor& editor, const PgQuery__AlterDomainStmt& statement) {
  ASSIGN_OR_RETURN(UserType domain,
                   LockUserType(editor, PARSE_LIST(statement, type_name), TypeKind::kDomain,
                                TableLockMode::kShareUpdateExclusive));
  CheckConstraint* check = FindByName(domain.checks, statement.name);
  if (*statement.name != '\0' && check == nullptr) {
    return editor.SkipErrorIf(
        statement.missing_ok,
        MakeError(StatusCode::kUndefinedObject, "constraint \"{}\" of domain \"{}\" does not exist",
                  statement.name, domain.name));
  }
  bool needs_validation = false;
  switch (*statement.subtype) {
    case 'T':  // SET DEFAULT or DROP DEFAULT
      RETURN_IF_ERROR(SetDomainDefault(editor, domain, statement.def));
      break;
    case 'C':  // ADD CONSTRAINT
      RETURN_IF_ERROR(AddDomainCheck(editor, domain, *statement.def->constraint));
      needs_validation = !statement.def->constraint->skip_validation;
      break;
    case 'X':  // DROP CONSTRAINT
      domain.checks.erase(domain.checks.begin() + (check - domain.checks.data()));
      break;
    case 'V':  // VALIDATE CONSTRAINT
      needs_validation = check->is_validated = true;
      break;
    default:  // SET NOT NULL or DROP NOT NULL
      needs_validation = domain.is_not_null = *statement.subtype == 'O';
  }
  if (needs_validation) return ValidateAndPutDomain(editor, domain);
  editor.Put(std::move(domain));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
