// Views of the transport of each connection.

#include "sql/system/system_state.h"
#include "sql/system/table_builder.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

void ProduceTlsConnections(RowWriter& writer) {
  for (const SystemState::Connection& connection : writer.GetSystemState().ListConnections()) {
    if (!connection.transport) continue;
    const std::optional<TlsDetails>& tls = connection.transport->tls;
    const TlsDetails details = tls.value_or(TlsDetails());
    const CertificateIdentity identity = details.client_certificate.value_or(CertificateIdentity());
    Value serial_number;
    if (details.client_certificate) {
      const Status status =
          ParseText(writer.GetContext(), {TypeId::kNumeric}, identity.serial_number, serial_number);
      if (!status.IsOk()) return writer.SetError(status);
    }
    writer.AddRow({connection.process_id, tls.has_value(), MakeNullIfEmpty(details.version),
                   MakeNullIfEmpty(details.cipher),
                   tls ? Cell(details.key_bit_count) : std::nullopt,
                   MakeNullIfEmpty(identity.subject_name), serial_number,
                   MakeNullIfEmpty(identity.issuer_name)});
  }
}

void ProduceGssapiConnections(RowWriter& writer) {
  for (const SystemState::Connection& connection : writer.GetSystemState().ListConnections()) {
    if (connection.transport) writer.AddRow({connection.process_id});
  }
}

}  // namespace

void AddConnectionViews(TableBuilder& builder) {
  builder.AddTable("pg_stat_ssl", 0,
                   "pid:int4 ssl:bool version:text cipher:text bits:int4 client_dn:text "
                   "client_serial:numeric issuer_dn:text",
                   ProduceTlsConnections);
  builder.AddTable("pg_stat_gssapi", 0,
                   "pid:int4 gss_authenticated:bool=f principal:text=null encrypted:bool=f",
                   ProduceGssapiConnections);
}

}  // namespace tallydb::sql
