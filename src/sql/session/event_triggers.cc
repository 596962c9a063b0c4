#include "sql/session/event_triggers.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sql/analyzer/scope.h"
#include "sql/ddl/event_trigger_statements.h"
#include "sql/ddl/schema_statements.h"
#include "sql/deparser/definitions.h"
#include "sql/session/transaction_statements.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

namespace {

std::vector<EventTrigger> ListFiredEventTriggers(const Catalog& catalog, std::string_view event,
                                                 std::string_view tag) {
  std::vector<EventTrigger> triggers;
  for (const auto& [id, trigger] : catalog.GetEventTriggers()) {
    if (trigger->event == event && (trigger->firing_mode == 'O' || trigger->firing_mode == 'A') &&
        (trigger->command_tags.empty() || std::ranges::count(trigger->command_tags, tag) > 0))
      triggers.push_back(*trigger);
  }
  std::ranges::sort(triggers, {}, &EventTrigger::name);
  return triggers;
}

Status FireEventTriggers(SessionContext& context, std::string_view event, std::string_view tag) {
  for (const EventTrigger& trigger : ListFiredEventTriggers(context.GetCatalog(), event, tag)) {
    ScopedStatement statement(context);
    RETURN_IF_ERROR(statement.Begin());
    RETURN_IF_ERROR(context.GetRoutineHost().CallEventTrigger(trigger, tag));
  }
  return {};
}

// Derives the rows of pg_event_trigger_ddl_commands from the objects that a command has changed.
class CommandDescriber {
 public:
  CommandDescriber(const Catalog& old_catalog, const TransactionCatalog::Changes& old_changes,
                   TransactionCatalog& catalog)
      : old_catalog_(old_catalog), catalog_(*catalog.Get()) {
    for (const auto& [id, object] : catalog.GetChanges().objects) {
      const auto old_entry = old_changes.objects.find(id);
      if (object && !catalog_.IsTemporarySchema(id) &&
          (old_entry == old_changes.objects.end() || old_entry->second != object))
        objects_.push_back(catalog_.FindObject(id));
    }
    // A command on a partitioned table is reported once.
    const std::set changed_objects(objects_.begin(), objects_.end());
    std::erase_if(objects_, [&](const CatalogObject* object) {
      const Table* table = std::get_if<Table>(object);
      return table != nullptr &&
             changed_objects.contains(catalog_.FindObject(table->partition_bound.parent_id));
    });
  }

  Result<std::vector<SystemState::DefinitionCommand>> Describe(const ParseNode& node,
                                                               std::string_view tag) {
    if (tag.starts_with("DROP")) return commands_;
    const bool is_table_command = node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT
                                      ? tag == "ALTER TABLE"
                                      : tag == "CREATE TABLE";
    if (is_table_command) {
      AddTableCommands(tag);
    } else if (tag == "CREATE INDEX" && !node.index_stmt->concurrent) {
      for (const CatalogObject* object : objects_) AddNewIndexes(std::get<Table>(*object));
    } else if (tag.starts_with("CREATE") && tag != "CREATE TRIGGER" && tag != "CREATE POLICY" &&
               tag != "CREATE EXTENSION" && tag != "CREATE INDEX") {
      for (const CatalogObject* object : objects_) AddObject(tag, *object);
    } else {
      return MakeUnsupportedError(
          fmt::format("pg_event_trigger_ddl_commands() for this {} command", tag));
    }
    return commands_;
  }

 private:
  // PostgreSQL runs the parts of a table definition as commands of their own.
  void AddTableCommands(std::string_view tag) {
    AddNewSequences("CREATE SEQUENCE");
    for (const CatalogObject* object : objects_) {
      const Table* table = std::get_if<Table>(object);
      const bool is_new = table != nullptr && old_catalog_.FindTable(table->id) == nullptr;
      if (table == nullptr || (tag == "CREATE TABLE" && !is_new)) continue;
      AddObject(tag, *object);
      if (!is_new) continue;
      AddNewIndexes(*table);
      if (std::ranges::count(table->foreign_keys, kNoObjectId, &ForeignKey::inherited_id) > 0)
        AddObject("ALTER TABLE", *object);
    }
    AddNewSequences("ALTER SEQUENCE");
  }

  void AddNewSequences(std::string_view tag) {
    for (const CatalogObject* object : objects_) {
      if (std::holds_alternative<Sequence>(*object) &&
          old_catalog_.FindObject(GetObjectId(*object)) == nullptr)
        AddObject(tag, *object);
    }
  }

  void AddNewIndexes(const Table& table) {
    for (const Index* index : table.ListIndexes()) {
      if (old_catalog_.FindRelation(index->id).Exists() || index->inherited_id != kNoObjectId)
        continue;
      AddCommand({kClassTableOid, index->id}, "CREATE INDEX", "index", table.schema_id,
                 QuoteIdentifier(index->name));
    }
  }

  // Only the names of the SQL standard have no schema.
  std::string FormatQualifiedType(const SignatureType& declared) const {
    std::string name = declared.Format();
    if (IsUserDefinedType(declared.type)) {
      const CatalogObject& type = *catalog_.FindObject(GetTypeObjectId(declared.GetOid()));
      return GetObjectSchemaId(type) == kPublicSchemaOid ? "public." + name : name;
    }
    const TypeId element = GetElementType(declared.type.id);
    const bool is_standard =
        !declared.IsPolymorphic() &&
        (FormatType(element) != GetTypeProperties(element).catalog_name ||
         element == TypeId::kNumeric || element == TypeId::kInterval || element == TypeId::kBit);
    return is_standard ? name : "pg_catalog." + name;
  }

  void AddObject(std::string_view tag, const CatalogObject& object) {
    std::string identity = QuoteIdentifier(GetObjectName(object));
    if (const Routine* routine = std::get_if<Routine>(&object)) {
      std::vector<std::string> type_names;
      for (const RoutineParameter& parameter : routine->parameters) {
        if (parameter.IsInput()) type_names.push_back(FormatQualifiedType(parameter.type));
      }
      identity += fmt::format("({})", fmt::join(type_names, ","));
    }
    AddCommand(LocateObject(object), tag,
               tag == "CREATE AGGREGATE" ? "aggregate" : GetObjectKindName(object),
               GetObjectSchemaId(object), std::move(identity));
  }

  void AddCommand(CatalogRow row, std::string_view tag, std::string_view object_type,
                  ObjectId schema_id, std::string identity) {
    std::string schema_name;
    if (const Schema* schema = catalog_.FindSchema(schema_id)) {
      schema_name = schema->IsTemporary() ? kTemporarySchemaAlias : schema->name;
      identity.insert(0, QuoteIdentifier(schema_name) + '.');
    }
    commands_.push_back({row.table_oid, row.oid, std::string(tag), std::string(object_type),
                         std::move(schema_name), std::move(identity)});
  }

  const Catalog& old_catalog_;
  const Catalog& catalog_;
  std::vector<const CatalogObject*> objects_;
  std::vector<SystemState::DefinitionCommand> commands_;
};

}  // namespace

Result<std::string> RunWithEventTriggers(SessionContext& context, PortalTable& portals,
                                         const ParseNode& node,
                                         absl::FunctionRef<Result<std::string>()> run_command) {
  TransactionCatalog& catalog = context.GetTransactionCatalog();
  ASSIGN_OR_RETURN(const SchemaCommand command, ClassifySchemaStatement(node));
  if (!FiresEventTriggers(command.tag) || !context.GetBlock().CheckWritable(command.tag).IsOk())
    return run_command();
  RETURN_IF_ERROR(catalog.RefreshCatalog());
  if (catalog.Get()->GetEventTriggers().empty()) return run_command();

  if (command.is_nontransactional)
    RETURN_IF_ERROR(context.GetBlock().CheckOutsideTransaction(command.tag));
  RETURN_IF_ERROR(FireEventTriggers(context, EventTrigger::kStartEvent, command.tag));
  if (command.is_nontransactional) RETURN_IF_ERROR(CommitTransaction(context, portals));
  const std::shared_ptr<const Catalog> old_catalog = catalog.Get();
  const TransactionCatalog::Changes old_changes = catalog.GetChanges();
  ASSIGN_OR_RETURN(std::string tag, run_command());
  const auto commands =
      CommandDescriber(*old_catalog, old_changes, catalog).Describe(node, command.tag);
  const ScopedValue visible_commands(context.GetSystemState().GetFinishedCommands(), &commands);
  RETURN_IF_ERROR(FireEventTriggers(context, EventTrigger::kEndEvent, command.tag));
  return tag;
}

}  // namespace tallydb::sql
