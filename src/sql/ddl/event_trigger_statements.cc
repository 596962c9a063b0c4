#include "sql/ddl/event_trigger_statements.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "sql/ddl/object_lookup.h"
#include "sql/names/routine_names.h"

namespace tallydb::sql {

namespace {

Result<ObjectId> ResolveEventTriggerFunction(const Catalog& catalog, const QualifiedName& name) {
  ASSIGN_OR_RETURN(const auto routines, ListRoutines(catalog, name));
  for (const Routine* routine : routines) {
    if (routine->IsEventTriggerFunction()) return routine->id;
    if (routine->ListInputTypeOids().empty())
      return MakeError(StatusCode::kInvalidObjectDefinition,
                       "function {} must return type event_trigger", name.Format());
  }
  return MakeError(StatusCode::kUndefinedFunction, "function {}() does not exist", name.Format());
}

}  // namespace

bool FiresEventTriggers(std::string_view command_tag) {
  constexpr std::string_view kObjectKinds[] = {
      "AGGREGATE", "DOMAIN",    "EXTENSION", "FUNCTION",    "INDEX",       "MATERIALIZED VIEW",
      "POLICY",    "PROCEDURE", "ROUTINE",   "SCHEMA",      "SEQUENCE",    "TABLE",
      "TRIGGER",   "TYPE",      "VIEW",      "PUBLICATION", "SUBSCRIPTION"};
  constexpr std::string_view kOtherTags[] = {
      "ALTER DEFAULT PRIVILEGES",  "COMMENT", "CREATE TABLE AS", "GRANT",
      "REFRESH MATERIALIZED VIEW", "REVOKE",  "SELECT INTO"};
  for (const std::string_view verb : {"CREATE ", "ALTER ", "DROP "}) {
    if (command_tag.starts_with(verb) &&
        std::ranges::count(kObjectKinds, command_tag.substr(verb.size())) > 0)
      return true;
  }
  return std::ranges::count(kOtherTags, command_tag) > 0;
}

Status CreateEventTrigger(SchemaEditor& editor, const PgQuery__CreateEventTrigStmt& statement) {
  if (!editor.GetCatalog().IsSuperuser(editor.GetRoleId()))
    return {StatusCode::kInsufficientPrivilege, "must be superuser to create an event trigger"};
  EventTrigger trigger{
      .name = statement.trigname, .event = statement.eventname, .access = {editor.GetRoleId()}};
  if (trigger.event == "sql_drop" || trigger.event == "table_rewrite")
    return MakeUnsupportedError("the event " + trigger.event);
  if (trigger.event != EventTrigger::kStartEvent && trigger.event != EventTrigger::kEndEvent)
    return MakeError(StatusCode::kSyntaxError, "unrecognized event name \"{}\"", trigger.event);
  for (const ParseNode* filter : PARSE_LIST(statement, whenclause)) {
    if (std::string_view(filter->def_elem->defname) != "tag" || statement.n_whenclause > 1)
      return {StatusCode::kSyntaxError, "WHEN accepts one condition, on the variable TAG"};
    for (const ParseNode* item : PARSE_LIST(*filter->def_elem->arg->list, items)) {
      const std::string& tag = trigger.command_tags.emplace_back(
          absl::AsciiStrToUpper(std::string(GetStringValue(*item))));
      if (!FiresEventTriggers(tag)) return MakeUnsupportedError("an event trigger for " + tag);
    }
  }
  ASSIGN_OR_RETURN(
      trigger.routine_id,
      ResolveEventTriggerFunction(editor.GetCatalog(),
                                  QualifiedName::FromParts(PARSE_LIST(statement, funcname))));
  RETURN_IF_ERROR(editor.ReserveEventTriggerName(trigger.name));
  RETURN_IF_ERROR(editor.LockObject(editor.GetRoleId(), TableLockMode::kAccessShare));
  ASSIGN_OR_RETURN(trigger.id, editor.AllocateId());
  editor.Put(std::move(trigger));
  return {};
}

Status AlterEventTrigger(SchemaEditor& editor, const PgQuery__AlterEventTrigStmt& statement) {
  ASSIGN_OR_RETURN(
      const ObjectAddress address,
      LockNamedObject(
          editor, {.type = PG_QUERY__OBJECT_TYPE__OBJECT_EVENT_TRIGGER, .name = statement.trigname},
          TableLockMode::kAccessExclusive));
  auto trigger = std::get<EventTrigger>(*editor.GetCatalog().FindObject(address.id));
  trigger.firing_mode = *statement.tgenabled;
  editor.Put(std::move(trigger));
  return {};
}

}  // namespace tallydb::sql
