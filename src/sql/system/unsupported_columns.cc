// tests/differential/test_differential_builtins.py checks this list against PostgreSQL 15.

#include "sql/system/unsupported_columns.h"

#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kUnsupportedColumnNames =
    " amhandler attalign attbyval attcacheoff atthasmissing attmissingval backend_xid"
    " backend_xmin boot_val category character_octet_length character_set_catalog"
    " character_set_name character_set_schema check_option client_hostname client_port"
    " collation_catalog collation_schema collcollate collctype collencoding colliculocale"
    " collisdeterministic collowner collprovider collversion commit_action conexclop"
    " confdelsetcols conffeqop conpfeqop conppeqop context custom_plans cycle_option"
    " datcollversion datfrozenxid datminmxid default_character_set_catalog"
    " default_character_set_name default_character_set_schema domain_catalog domain_schema"
    " dtd_identifier enforced enumvals ev_action ev_qual ev_type extcondition extconfig"
    " extra_desc generic_plans hasindexes hasrules hastriggers identity_cycle identity_increment"
    " identity_maximum identity_minimum identity_start increment interval_precision interval_type"
    " is_insertable_into is_instead is_self_referencing is_trigger_deletable"
    " is_trigger_insertable_into is_trigger_updatable is_typed is_updatable ispopulated"
    " last_value leader_pid max_val maximum_cardinality maximum_value min_val minimum_value"
    " nulls_distinct numeric_precision numeric_precision_radix numeric_scale opcfamily opckeytype"
    " opcowner partclass partcollation partexprs passwd pending_restart proacl proallargtypes"
    " proargdefaults proargmodes proargnames probin proconfig procost proisstrict prolang"
    " proleakproof pronargdefaults pronargs proparallel proretset prorows prosecdef prosqlbody"
    " prosrc prosupport protrftypes provariadic provolatile query_id reference_generation"
    " relallvisible relfilenode relfrozenxid relminmxid relrewrite reset_val rngcanonical"
    " rngsubdiff rowsecurity schema_owner scope_catalog scope_name scope_schema"
    " self_referencing_column_name short_desc source sourcefile sourceline spcacl spcoptions"
    " sql_path start_value state_change tablespace tgargs tgattr tgconstrindid tgconstrrelid"
    " tgdeferrable tginitdeferred tgnargs tgnewtable tgoldtable tgqual typalign typanalyze"
    " typdefaultbin typmodin typmodout typoutput typreceive typsend typsubscript udt_catalog unit"
    " usebypassrls useconfig user_defined_type_catalog user_defined_type_name"
    " user_defined_type_schema usesysid valuntil vartype wait_event with_hierarchy ";

}  // namespace

bool IsUnsupportedSystemColumn(std::string_view name) {
  return ContainsWord(kUnsupportedColumnNames, name);
}

}  // namespace tallydb::sql
