// pg_aggregate, pg_cast and pg_operator.

#include "sql/catalog/bound_text.h"
#include "sql/names/builtin_functions.h"
#include "sql/system/table_builder.h"

namespace tallydb::sql {
namespace {

constexpr Oid kFirstCastOid = 10000;

void ProduceOperators(RowWriter& writer) {
  for (const BuiltinFunction& function : GetBuiltinFunctions()) {
    if (!function.IsOperator()) continue;
    const std::vector<Oid>& oids = function.parameter_type_oids;
    const bool is_infix = oids.size() == 2;
    writer.AddRow({function.oid, function.name, is_infix ? 'b' : 'l', is_infix ? oids[0] : 0,
                   oids.back(), function.result_type_oid});
  }
}

void ProduceAggregates(RowWriter& writer) {
  for (const BuiltinFunction& function : GetBuiltinFunctions()) {
    if (function.definition->function.kind == FunctionKind::kAggregate)
      writer.AddRow({function.oid, std::nullopt, std::nullopt, 0, std::nullopt});
  }
  const auto get_oid = [](const std::string& function) -> Oid {
    if (const auto oids = ListBoundReferences(function); !oids.empty()) return oids[0];
    const auto overloads = FindBuiltinFunctions(function);
    return overloads.empty() ? 0 : overloads[0].oid;
  };
  for (const auto& [id, routine] : writer.GetCatalog().GetRoutines()) {
    if (!routine->IsAggregate()) continue;
    const AggregateDefinition& aggregate = routine->aggregate;
    writer.AddRow({id, get_oid(aggregate.transition_function), get_oid(aggregate.final_function),
                   aggregate.state_type.GetOid(), aggregate.initial_value});
  }
}

// As in PostgreSQL, the conversions through text are not listed.
void ProduceCasts(RowWriter& writer) {
  for (int index = 0; index < kScalarTypeCount * kScalarTypeCount; ++index) {
    const auto source = static_cast<TypeId>(index / kScalarTypeCount);
    const auto target = static_cast<TypeId>(index % kScalarTypeCount);
    const bool is_implicit = CanCast(source, target, CastContext::kImplicit);
    if (source == TypeId::kUnknown || source == target ||
        !CanCast(source, target, CastContext::kExplicit) ||
        (!is_implicit && IsStringType(source) != IsStringType(target)))
      continue;
    writer.AddRow({kFirstCastOid + index, GetTypeOid(source), GetTypeOid(target),
                   is_implicit                                         ? 'i'
                   : CanCast(source, target, CastContext::kAssignment) ? 'a'
                                                                       : 'e'});
  }
}

}  // namespace

void AddBuiltinObjectTables(TableBuilder& builder) {
  builder.AddTable("pg_aggregate", 2600,
                   "aggfnoid:regproc aggkind:char=n aggnumdirectargs:int2=0 aggtransfn:regproc "
                   "aggfinalfn:regproc aggcombinefn:regproc=0 aggserialfn:regproc=0 "
                   "aggdeserialfn:regproc=0 aggmtransfn:regproc=0 aggminvtransfn:regproc=0 "
                   "aggmfinalfn:regproc=0 aggfinalextra:bool=f aggmfinalextra:bool=f "
                   "aggfinalmodify:char=r aggmfinalmodify:char=r aggsortop:oid=0 aggtranstype:oid "
                   "aggtransspace:int4=0 aggmtranstype:oid=0 aggmtransspace:int4=0 "
                   "agginitval:text aggminitval:text=null",
                   ProduceAggregates);
  builder.AddTable("pg_cast", 2605,
                   "oid:oid castsource:oid casttarget:oid castfunc:oid=0 castcontext:char "
                   "castmethod:char=f",
                   ProduceCasts);
  builder.AddTable("pg_operator", 2617,
                   "oid:oid oprname:name oprnamespace:oid=11 oprowner:oid=10 oprkind:char "
                   "oprcanmerge:bool=f oprcanhash:bool=f oprleft:oid oprright:oid oprresult:oid "
                   "oprcom:oid=0 oprnegate:oid=0 oprcode:regproc=0 oprrest:regproc=0 "
                   "oprjoin:regproc=0",
                   ProduceOperators);
}

}  // namespace tallydb::sql
