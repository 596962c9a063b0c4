#include "sql/ddl/sequence_statements.h"

#include <map>

#include "sql/analyzer/schema_expressions.h"
#include "sql/catalog/bound_text.h"
#include "sql/ddl/object_lookup.h"
#include "sql/parser/option_list.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

using OptionMap = std::map<std::string_view, const PgQuery__DefElem*>;

Result<OptionMap> MakeOptionMap(ParseNodeList options) {
  RETURN_IF_ERROR(CheckOptionsAreDistinct(options));
  OptionMap map;
  for (const ParseNode* option : options) map[option->def_elem->defname] = option->def_elem;
  return map;
}

int64_t GetTypeMaximum(Type type) {
  return type.id == TypeId::kInt2 ? INT16_MAX : type.id == TypeId::kInt4 ? INT32_MAX : INT64_MAX;
}

int64_t GetTypeMinimum(Type type) { return -GetTypeMaximum(type) - 1; }

template <typename... Arguments>
Status MakeInvalidOptionError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(StatusCode::kInvalidParameterValue, format,
                   std::forward<Arguments>(arguments)...);
}

// A bound that was the limit of the old type becomes the limit of the new one.
Status SetType(Sequence& sequence, Type type) {
  if (!IsIntegerType(type.id) || type.descriptor) {
    return MakeInvalidOptionError("sequence type must be smallint, integer, or bigint");
  }
  if (sequence.maximum_value == GetTypeMaximum(sequence.type)) {
    sequence.maximum_value = GetTypeMaximum(type);
  }
  if (sequence.minimum_value == GetTypeMinimum(sequence.type)) {
    sequence.minimum_value = GetTypeMinimum(type);
  }
  sequence.type = type;
  return MakeOkStatus();
}

Status CheckValueIsInBounds(const Sequence& sequence, std::string_view name, int64_t value) {
  if (value >= sequence.minimum_value && value <= sequence.maximum_value) return MakeOkStatus();
  return MakeInvalidOptionError("{} value ({}) must be between MINVALUE ({}) and MAXVALUE ({})",
                                name, value, sequence.minimum_value, sequence.maximum_value);
}

Status CheckSequence(const Sequence& sequence) {
  if (sequence.increment == 0) return MakeInvalidOptionError("INCREMENT must not be zero");
  if (sequence.cache_size <= 0) return MakeInvalidOptionError("CACHE must be greater than zero");
  if (sequence.minimum_value < GetTypeMinimum(sequence.type) ||
      sequence.maximum_value > GetTypeMaximum(sequence.type)) {
    return MakeInvalidOptionError("MINVALUE or MAXVALUE is out of range for sequence data type {}",
                                  FormatType(sequence.type));
  }
  if (sequence.minimum_value >= sequence.maximum_value) {
    return MakeInvalidOptionError("MINVALUE ({}) must be less than MAXVALUE ({})",
                                  sequence.minimum_value, sequence.maximum_value);
  }
  return CheckValueIsInBounds(sequence, "START", sequence.start_value);
}

// Applies every option that sets a field. A new sequence gets defaults for the absent ones.
Status ApplyOptions(const Catalog& catalog, Sequence& sequence, const OptionMap& options,
                    bool is_new) {
  const auto apply = [&](std::string_view name, int64_t& field, int64_t default_value) -> Status {
    const auto entry = options.find(name);
    if (entry != options.end() && entry->second->arg != nullptr) {
      ASSIGN_OR_RETURN(field, GetOptionInteger(*entry->second));
    } else if (is_new || entry != options.end()) {
      field = default_value;
    }
    return MakeOkStatus();
  };
  if (options.contains("as")) {
    ASSIGN_OR_RETURN(const Type type, ResolveTypeNode(catalog, *options.at("as")->arg->type_name));
    RETURN_IF_ERROR(SetType(sequence, type));
  }
  if (options.contains("cycle")) {
    ASSIGN_OR_RETURN(sequence.is_cyclic, GetOptionBoolean(*options.at("cycle")));
  }
  RETURN_IF_ERROR(apply("increment", sequence.increment, 1));
  RETURN_IF_ERROR(apply("cache", sequence.cache_size, 1));
  const bool is_ascending = sequence.increment > 0;
  RETURN_IF_ERROR(
      apply("minvalue", sequence.minimum_value, is_ascending ? 1 : GetTypeMinimum(sequence.type)));
  RETURN_IF_ERROR(
      apply("maxvalue", sequence.maximum_value, is_ascending ? GetTypeMaximum(sequence.type) : -1));
  RETURN_IF_ERROR(apply("start", sequence.start_value,
                        is_ascending ? sequence.minimum_value : sequence.maximum_value));
  RETURN_IF_ERROR(apply("restart", sequence.first_value, sequence.start_value));
  RETURN_IF_ERROR(CheckSequence(sequence));
  if (!is_new && !options.contains("restart")) return MakeOkStatus();
  return CheckValueIsInBounds(sequence, "RESTART", sequence.first_value);
}

Status ApplyOwnedBy(SchemaEditor& editor, Sequence& sequence, const OptionMap& options) {
  if (!options.contains("owned_by")) return MakeOkStatus();
  const ParseNodeList parts = PARSE_LIST(*options.at("owned_by")->arg->list, items);
  if (IsIdentitySequence(editor.GetCatalog(), sequence)) {
    return MakeUnsupportedError("changing the ownership of an identity sequence");
  }
  sequence.owner_table_id = kNoObjectId;
  if (parts.size() == 1) {
    if (GetStringValue(*parts[0]) == "none") return MakeOkStatus();
    return Status(StatusCode::kSyntaxError, "invalid OWNED BY option")
        .WithHint("Specify OWNED BY table.column or OWNED BY NONE.");
  }
  const QualifiedName table_name = QualifiedName::FromParts(parts.first(parts.size() - 1));
  if (const auto table = ResolveTable(editor.GetCatalog(), table_name);
      table.IsOk() && (*table)->access.owner_id != sequence.access.owner_id)
    return {StatusCode::kObjectNotInPrerequisiteState,
            "sequence must have the same owner as the table it is linked to"};
  ASSIGN_OR_RETURN(const Relation owner,
                   editor.LockRelation(table_name, {.lock_mode = TableLockMode::kAccessShare}));
  ASSIGN_OR_RETURN(sequence.owner_column_index,
                   owner.table->ResolveColumn(GetStringValue(*parts.back())));
  if (owner.table->schema_id != sequence.schema_id ||
      owner.table->access.owner_id != sequence.access.owner_id) {
    return {StatusCode::kObjectNotInPrerequisiteState,
            "sequence must have the same owner and schema as the table it is linked to"};
  }
  sequence.owner_table_id = owner.table->id;
  return MakeOkStatus();
}

// An earlier counter with the identifier can have left a stored row or a reserved range.
Status ResetReusedCounter(SchemaEditor& editor, const Sequence& sequence) {
  if (!editor.GetIdentifierAllocator().HasWrappedAround()) return {};
  return editor.GetSequenceAllocator().SetPosition(editor.GetStatement().GetConnection(), sequence,
                                                   {sequence.first_value, /*is_called=*/false});
}

Status AddSequence(SchemaEditor& editor, Sequence& sequence, const OptionMap& options) {
  RETURN_IF_ERROR(ApplyOptions(editor.GetCatalog(), sequence, options, /*is_new=*/true));
  RETURN_IF_ERROR(ApplyOwnedBy(editor, sequence, options));
  ASSIGN_OR_RETURN(sequence.id, editor.AllocateId());
  sequence.counter_id = sequence.id;
  RETURN_IF_ERROR(ResetReusedCounter(editor, sequence));
  editor.Put(sequence);
  return MakeOkStatus();
}

// Stores a changed sequence with a new counter, so that a rollback restores the old one and no
// range of the old definition is used again.
Status PutWithNewCounter(SchemaEditor& editor, Sequence sequence, bool should_keep_position) {
  SequenceAllocator& allocator = editor.GetSequenceAllocator();
  ASSIGN_OR_RETURN(sequence.counter_id, editor.AllocateId());
  if (should_keep_position) {
    const Sequence& old_sequence = *editor.GetCatalog().FindRelation(sequence.id).sequence;
    ASSIGN_OR_RETURN(const auto position,
                     allocator.GetPosition(editor.GetStatement().GetConnection(), old_sequence));
    RETURN_IF_ERROR(CheckValueIsInBounds(sequence, "RESTART", position.last_value));
    RETURN_IF_ERROR(
        allocator.SetPosition(editor.GetStatement().GetConnection(), sequence, position));
  } else {
    RETURN_IF_ERROR(ResetReusedCounter(editor, sequence));
  }
  editor.Put(std::move(sequence));
  return MakeOkStatus();
}

}  // namespace

Status CreateSequence(SchemaEditor& editor, const PgQuery__CreateSeqStmt& statement) {
  ASSIGN_OR_RETURN(const ObjectId schema_id,
                   editor.BeginCreate(*statement.sequence, statement.if_not_exists));
  if (schema_id == kNoObjectId) return MakeOkStatus();
  ASSIGN_OR_RETURN(const OptionMap options, MakeOptionMap(PARSE_LIST(statement, options)));
  if (options.contains("sequence_name")) {
    return {StatusCode::kSyntaxError, "invalid sequence option SEQUENCE NAME"};
  }
  Sequence sequence{
      .name = statement.sequence->relname, .type = {TypeId::kInt8}, .schema_id = schema_id};
  ASSIGN_OR_RETURN(sequence.access, editor.MakeOwnerAccess(kSequencePrivileges, schema_id));
  return AddSequence(editor, sequence, options);
}

Status AlterSequence(SchemaEditor& editor, const PgQuery__AlterSeqStmt& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.LockRelation(QualifiedName::FromRangeVariable(*statement.sequence),
                                       {.kind = RelationKind::kSequence,
                                        .lock_mode = TableLockMode::kShareRowExclusive,
                                        .is_missing_ok = statement.missing_ok != 0}));
  if (!relation.Exists()) return MakeOkStatus();
  return ChangeSequenceOptions(editor, *relation.sequence, PARSE_LIST(statement, options));
}

Result<std::string> CreateColumnSequence(SchemaEditor& editor, const Table& table, int column_index,
                                         ParseNodeList option_list) {
  const Column& column = table.columns[column_index];
  if (!IsIntegerType(column.type.id) || column.type.descriptor) {
    return MakeInvalidOptionError("identity column type must be smallint, integer, or bigint");
  }
  ASSIGN_OR_RETURN(const OptionMap options, MakeOptionMap(option_list));
  if (options.contains("as") || options.contains("owned_by")) {
    return Status(StatusCode::kSyntaxError, "conflicting or redundant options");
  }

  RETURN_IF_ERROR(CheckCanCreateInSchema(editor, table.schema_id));
  Sequence sequence{.type = column.type,
                    .owner_table_id = table.id,
                    .owner_column_index = column_index,
                    .schema_id = table.schema_id};
  ASSIGN_OR_RETURN(sequence.access, editor.MakeOwnerAccess(kSequencePrivileges, table.schema_id,
                                                           table.access.owner_id));
  if (options.contains("sequence_name")) {
    const auto name =
        QualifiedName::FromParts(PARSE_LIST(*options.at("sequence_name")->arg->list, items));
    if (!name.schema.empty() &&
        name.schema != GetSchemaName(editor.GetCatalog(), table.schema_id)) {
      return MakeUnsupportedError("an identity sequence outside the schema of its table");
    }
    sequence.name = name.name;
    RETURN_IF_ERROR(editor.ReserveName(sequence.schema_id, sequence.name));
  } else {
    ASSIGN_OR_RETURN(sequence.name, editor.ReserveGeneratedName(table, column.name, "seq"));
  }
  RETURN_IF_ERROR(AddSequence(editor, sequence, options));
  return fmt::format("nextval('{}'::regclass)", FormatBoundReference(sequence.id));
}

Result<std::string> CopyColumnSequence(SchemaEditor& editor, const Table& source,
                                       int source_column_index, const Table& table,
                                       int column_index) {
  ASSIGN_OR_RETURN(std::string default_expression,
                   CreateColumnSequence(editor, table, column_index, {}));
  ASSIGN_OR_RETURN(const auto sequences, LockOwnedSequences(editor, table.id, column_index));
  Sequence copy = sequences.at(0);
  for (const auto& [id, original] : editor.GetCatalog().GetSequences()) {
    if (original->owner_table_id != source.id ||
        original->owner_column_index != source_column_index ||
        !IsIdentitySequence(editor.GetCatalog(), *original))
      continue;
    for (const auto field : {&Sequence::start_value, &Sequence::increment, &Sequence::minimum_value,
                             &Sequence::maximum_value, &Sequence::cache_size}) {
      copy.*field = (*original).*field;
    }
    copy.is_cyclic = original->is_cyclic;
    copy.first_value = original->start_value;
  }
  RETURN_IF_ERROR(ResetReusedCounter(editor, copy));
  editor.Put(std::move(copy));
  return default_expression;
}

Result<std::vector<Sequence>> LockOwnedSequences(SchemaEditor& editor, ObjectId table_id,
                                                 std::optional<int> column_index) {
  const auto is_owned = [&](const Sequence* sequence) {
    return sequence != nullptr && sequence->owner_table_id == table_id &&
           (!column_index || sequence->owner_column_index == column_index);
  };
  std::vector<Sequence> sequences;
  const Catalog& unlocked_catalog = editor.GetCatalog();
  for (const auto& [id, unlocked_sequence] : unlocked_catalog.GetSequences()) {
    if (!is_owned(unlocked_sequence.get())) continue;
    RETURN_IF_ERROR(editor.LockObject(id, TableLockMode::kAccessExclusive));
    const Sequence* sequence = editor.GetCatalog().FindRelation(id).sequence;
    if (is_owned(sequence)) sequences.push_back(*sequence);
  }
  return sequences;
}

Status ChangeSequenceOptions(SchemaEditor& editor, Sequence sequence, ParseNodeList option_list) {
  ASSIGN_OR_RETURN(const OptionMap options, MakeOptionMap(option_list));
  if (options.contains("sequence_name")) {
    return {StatusCode::kSyntaxError, "invalid sequence option SEQUENCE NAME"};
  }
  RETURN_IF_ERROR(ApplyOptions(editor.GetCatalog(), sequence, options, /*is_new=*/false));
  RETURN_IF_ERROR(ApplyOwnedBy(editor, sequence, options));
  if (options.size() == options.count("owned_by") + options.count("generated")) {
    editor.Put(std::move(sequence));  // A rollback must not return the values issued meanwhile.
    return MakeOkStatus();
  }
  return PutWithNewCounter(editor, std::move(sequence), !options.contains("restart"));
}

Status ChangeSequenceType(SchemaEditor& editor, Sequence sequence, Type type) {
  RETURN_IF_ERROR(SetType(sequence, type));
  RETURN_IF_ERROR(CheckSequence(sequence));
  return PutWithNewCounter(editor, std::move(sequence), /*should_keep_position=*/true);
}

Status RestartSequence(SchemaEditor& editor, Sequence sequence) {
  RETURN_IF_ERROR(editor.CheckOwnership(sequence.id));
  sequence.first_value = sequence.start_value;
  return PutWithNewCounter(editor, std::move(sequence), /*should_keep_position=*/false);
}

}  // namespace tallydb::sql
