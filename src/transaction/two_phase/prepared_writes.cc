#include "transaction/two_phase/prepared_writes.h"

#include "commit/large_write/large_write_rows.h"
#include "transaction/engine_reads.h"
#include "transaction/two_phase/two_phase_rows.h"

namespace tallydb {

Status VisitPreparedWrites(const EngineSnapshot& snapshot,
                           absl::FunctionRef<Status(const Mutation&)> visit) {
  const auto visit_list = [&](std::string_view /*key*/, std::string_view mutation_list) -> Status {
    for (ByteReader reader(mutation_list); const auto mutation = ReadMutation(reader);)
      RETURN_IF_ERROR(visit(*mutation));
    return {};
  };
  RETURN_IF_ERROR(VisitPreparedChunks(snapshot, visit_list));
  return VisitKeyspace(snapshot, kPreparedKeyspace,
                       [&](std::string_view key, std::string_view value) -> Status {
                         ASSIGN_OR_RETURN(const PrepareRecord record, DecodePrepareRecord(value));
                         return visit_list(key, record.mutation_list);
                       });
}

}  // namespace tallydb
