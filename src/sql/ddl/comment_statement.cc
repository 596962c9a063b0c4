#include "sql/ddl/comment_statement.h"

namespace tallydb::sql {

Status SetComment(SchemaEditor& editor, const PgQuery__CommentStmt& statement) {
  RelationRequest request{.lock_mode = TableLockMode::kShareUpdateExclusive};
  const bool is_column = statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN;
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
    request.kind = RelationKind::kIndex;
  } else if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) {
    request.kind = RelationKind::kSequence;
  } else if (!is_column && statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) {
    return MakeUnsupportedError("a comment on an object other than a relation or column");
  }
  const ParseNodeList name = PARSE_LIST(*statement.object->list, items);
  if (is_column && name.size() == 1)
    return {StatusCode::kSyntaxError, "column name must be qualified"};
  ASSIGN_OR_RETURN(
      const Relation relation,
      editor.LockRelation(QualifiedName::FromParts(name.first(name.size() - (is_column ? 1 : 0))),
                          request));
  if (relation.sequence != nullptr) {
    Sequence sequence = *relation.sequence;
    sequence.comment = statement.comment;
    editor.Put(std::move(sequence));
    return MakeOkStatus();
  }
  Table table = *relation.table;
  if (is_column) {
    ASSIGN_OR_RETURN(const int column_index, table.ResolveColumn(GetStringValue(*name.back())));
    table.columns[column_index].comment = statement.comment;
  } else {
    (relation.IsTable() ? table.comment : table.GetMutableIndex(relation.index->id).comment) =
        statement.comment;
  }
  editor.Put(std::move(table));
  return MakeOkStatus();
}

}  // namespace tallydb::sql
