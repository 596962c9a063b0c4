#include "sql/publication/pgoutput_encoder.h"

#include "sql/catalog/search_path.h"
#include "sql/types/binary_format.h"
#include "sql/types/character_encoding.h"
#include "sql/types/session_services.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// As in PostgreSQL, Type and Relation messages have no position.
constexpr Lsn kNoLsn = 0;

}  // namespace

void PgoutputEncoder::SetCatalog(const std::shared_ptr<const Catalog>& catalog) {
  if (catalog == catalog_) return;
  relations_.clear();
  described_identities_.clear();
  catalog_ = catalog;
  naming_catalog_ = catalog->ShareWithSearchPath(ResolveSearchPath(
      *catalog, options_.search_path, context_.session->GetCurrentRoleId(), kNoObjectId));
  context_.stream_catalog = naming_catalog_.get();
}

Result<PublishedRelation*> PgoutputEncoder::GetRelation(ObjectId table_id) {
  const auto [entry, is_new] = relations_.try_emplace(table_id);
  if (is_new) {
    const Table* table = catalog_->FindTable(table_id);
    if (table == nullptr) {
      return MakeError(StatusCode::kDataCorrupted, "the commit at {} changes the unknown table {}",
                       FormatLsn(commit_lsn_), table_id);
    }
    // The transaction can restore the publication later, and then the stream would omit this
    // change.
    for (const std::string& name : options_.publication_names) {
      const Publication* publication = FindPublication(*initial_catalog_, name);
      if (publication != nullptr && FindPublication(*catalog_, name) == nullptr &&
          publication->FindPublishedTable(*catalog_, *table) != nullptr)
        return MakeUndefinedPublicationError(name);
    }
    RETURN_IF_ERROR(entry->second.Compile(*catalog_, *table, options_.publication_names, context_));
  }
  return &entry->second;
}

void PgoutputEncoder::BeginTransaction(Lsn commit_lsn, WallTime commit_time,
                                       uint32_t transaction_id) {
  initial_catalog_ = catalog_;
  transaction_id_ = transaction_id;
  commit_lsn_ = commit_lsn;
  commit_timestamp_ = ConvertToTimestamp(commit_time);
  has_sent_begin_ = false;
}

Status PgoutputEncoder::CommitTransaction() {
  if (!has_sent_begin_) return {};
  message_ = {'C', '\0'};
  AppendBigEndian(message_, commit_lsn_);
  AppendBigEndian(message_, commit_lsn_ + 1);
  AppendBigEndian(message_, commit_timestamp_);
  return send_(commit_lsn_ + 1, message_);
}

Status PgoutputEncoder::EncodeChange(Lsn lsn, const Change& change) {
  if (change.type == ChangeType::kTruncate) return EncodeTruncation(lsn, change);
  ASSIGN_OR_RETURN(PublishedRelation* const relation, GetRelation(change.table_id));
  if (!relation->PublishesType(change.type)) return {};
  const auto select_row = [&](std::string_view bytes, std::vector<Value>& row) -> Result<bool> {
    row.resize(relation->GetSourceTable().columns.size());
    RETURN_IF_ERROR(DecodeTableRow(relation->GetSourceTable(), bytes, row));
    return relation->MatchesFilter(change.type, row);
  };
  // An update that enters or leaves the row filter becomes an insert or a delete.
  ASSIGN_OR_RETURN(const bool has_old_row, change.type != ChangeType::kInsert
                                               ? select_row(change.old_row, old_row_)
                                               : false);
  ASSIGN_OR_RETURN(const bool has_new_row, change.type != ChangeType::kDelete
                                               ? select_row(change.new_row, new_row_)
                                               : false);
  if (!has_old_row && !has_new_row) return {};
  // The write has passed the check of its identity under an earlier publication or index.
  const bool lacks_key = has_old_row && !relation->HasIdentity();
  const char replica_identity = lacks_key ? 'f' : relation->GetPublishedTable().replica_identity;
  RETURN_IF_ERROR(SendPreamble(lsn, *relation, replica_identity));
  message_ = !has_old_row ? 'I' : has_new_row ? 'U' : 'D';
  AppendBigEndian(message_, relation->GetPublishedTable().id);
  const bool is_full = replica_identity == 'f';
  if (has_old_row && (is_full || !has_new_row ||
                      !HaveIdenticalColumns(old_row_, new_row_, relation->GetIdentityIndexes()))) {
    message_ += is_full ? 'O' : 'K';
    RETURN_IF_ERROR(AppendTuple(*relation, old_row_, /*has_only_identity=*/!is_full));
  }
  if (has_new_row) {
    message_ += 'N';
    RETURN_IF_ERROR(AppendTuple(*relation, new_row_, /*has_only_identity=*/false));
  }
  return send_(lsn, message_);
}

Status PgoutputEncoder::EncodeTruncation(Lsn lsn, const Change& change) {
  std::vector<ObjectId> table_ids;
  for (ByteReader reader(change.old_row); !reader.IsAtEnd();) {
    const auto id = static_cast<ObjectId>(reader.ReadVarint());
    ASSIGN_OR_RETURN(const PublishedRelation* relation, GetRelation(id));
    // As in PostgreSQL, the truncation of one partition is not published via its root.
    if (!relation->PublishesType(change.type) || relation->GetPublishedTable().id != id) continue;
    RETURN_IF_ERROR(SendPreamble(lsn, *relation, relation->GetPublishedTable().replica_identity));
    table_ids.push_back(id);
  }
  if (table_ids.empty()) return {};
  message_ = 'T';
  AppendBigEndian(message_, static_cast<uint32_t>(table_ids.size()));
  message_ += change.new_row;
  for (const ObjectId id : table_ids) AppendBigEndian(message_, id);
  return send_(lsn, message_);
}

Status PgoutputEncoder::SendPreamble(Lsn lsn, const PublishedRelation& relation,
                                     char replica_identity) {
  if (!std::exchange(has_sent_begin_, true)) {
    message_ = 'B';
    AppendBigEndian(message_, commit_lsn_);
    AppendBigEndian(message_, commit_timestamp_);
    AppendBigEndian(message_, transaction_id_);
    RETURN_IF_ERROR(send_(lsn, message_));
  }
  const Table& table = relation.GetPublishedTable();
  if (std::exchange(described_identities_[table.id], replica_identity) == replica_identity)
    return {};
  for (const int index : relation.GetColumnIndexes()) {
    if (table.columns[index].type.descriptor) RETURN_IF_ERROR(SendType(table.columns[index].type));
  }
  message_ = 'R';
  AppendBigEndian(message_, table.id);
  RETURN_IF_ERROR(AppendName(table.schema_name.empty() ? kPublicSchemaName : table.schema_name));
  RETURN_IF_ERROR(AppendName(table.name));
  message_ += replica_identity;
  AppendBigEndian(message_, static_cast<uint16_t>(relation.GetColumnIndexes().size()));
  for (const int index : relation.GetColumnIndexes()) {
    const Column& column = table.columns[index];
    message_ += static_cast<char>(replica_identity == 'f' || IsReplicaIdentityColumn(table, index));
    RETURN_IF_ERROR(AppendName(column.name));
    AppendBigEndian(message_, GetTypeOid(column.type));
    AppendBigEndian(message_, column.type.descriptor ? kNoTypeModifier : column.type.modifier);
  }
  return send_(kNoLsn, message_);
}

Status PgoutputEncoder::SendType(const Type& type) {
  message_ = 'Y';
  AppendBigEndian(message_, GetTypeOid(type));
  const Type* base_type = &type;
  while (IsDomainType(*base_type)) base_type = &base_type->descriptor->base_type;
  std::string name = IsArrayType(base_type->id) ? "_" : "";
  const CatalogObject* object = base_type->descriptor
                                    ? catalog_->FindObject(GetTypeObjectId(GetTypeOid(*base_type)))
                                    : nullptr;
  const Schema* schema = object ? catalog_->FindSchema(GetObjectSchemaId(*object)) : nullptr;
  name += object ? GetObjectName(*object)
                 : GetTypeProperties(GetElementType(base_type->id)).catalog_name;
  RETURN_IF_ERROR(AppendName(schema ? schema->name : ""));  // Empty for pg_catalog.
  RETURN_IF_ERROR(AppendName(name));
  return send_(kNoLsn, message_);
}

Status PgoutputEncoder::AppendName(std::string_view name) {
  const size_t offset = message_.size();
  message_ += name;
  if (context_.client_encoding != nullptr)
    RETURN_IF_ERROR(EncodeTextSuffix(*context_.client_encoding, message_, offset));
  message_ += '\0';
  return {};
}

Status PgoutputEncoder::AppendTuple(const PublishedRelation& relation, RowView row,
                                    bool has_only_identity) {
  AppendBigEndian(message_, static_cast<uint16_t>(relation.GetColumnIndexes().size()));
  for (const int index : relation.GetColumnIndexes()) {
    if (row[index].IsNull() ||
        (has_only_identity && !std::ranges::binary_search(relation.GetIdentityIndexes(), index))) {
      message_ += 'n';
      continue;
    }
    message_ += options_.is_binary ? 'b' : 't';
    AppendBigEndian(message_, uint32_t{0});
    const size_t offset = message_.size();
    if (options_.is_binary) {
      const Type& type = relation.GetSourceTable().columns[index].type;
      RETURN_IF_ERROR(CheckBinaryFieldTypes(type, row[index], /*can_have_composite=*/true));
      AppendBinary(type, row[index], message_);
    } else {
      RETURN_IF_ERROR(CheckTextSize(row[index]));
      AppendText(context_, row[index], message_);
      if (context_.client_encoding != nullptr)
        RETURN_IF_ERROR(EncodeTextSuffix(*context_.client_encoding, message_, offset));
    }
    StoreBigEndian(&message_[offset - sizeof(uint32_t)],
                   static_cast<uint32_t>(message_.size() - offset));
  }
  return {};
}

}  // namespace tallydb::sql
