// tests/differential/test_differential_builtins.py checks these lists against PostgreSQL 15.

#include "sql/functions/unsupported_builtins.h"

#include <fmt/format.h>

#include <algorithm>

namespace tallydb::sql {
namespace {

// Each entry is between spaces.
constexpr std::string_view kUnsupportedNames =
    " *< *<= *<> *= *> *>= @? @@ aclcontains acldefault aclinsert aclremove acos acosd acosh"
    " amvalidate array_dims array_fill array_positions array_replace array_to_json"
    " array_to_tsvector asin asind asinh atan atan2 atan2d atand atanh bit_count"
    " brin_desummarize_range brin_summarize_new_values brin_summarize_range btequalimage"
    " btvarstrequalimage convert corr cos cosd cosh cot cotd covar_pop covar_samp cume_dist"
    " current_query current_time currtid2 cursor_to_xml cursor_to_xmlschema database_to_xml"
    " database_to_xml_and_xmlschema database_to_xmlschema datemultirange daterange"
    " daterange_subdiff degrees dense_rank dexp dlog1 dlog10 dround dtrunc enum_first enum_last"
    " enum_range factorial first_value gcd get_bit get_current_ts_config getdatabaseencoding"
    " gin_clean_pending_list gin_cmp_tslexeme gin_compare_jsonb has_any_column_privilege"
    " has_column_privilege has_database_privilege has_foreign_data_wrapper_privilege"
    " has_function_privilege has_language_privilege has_parameter_privilege has_server_privilege"
    " has_tablespace_privilege has_type_privilege in_range inet_client_addr inet_client_port"
    " inet_server_addr inet_server_port int4inc int4multirange int4range int4range_subdiff int8dec"
    " int8dec_any int8inc int8inc_any int8multirange int8range int8range_subdiff is_normalized"
    " isempty json_object json_populate_record json_populate_recordset json_strip_nulls"
    " json_to_record json_to_recordset json_to_tsvector jsonb_insert jsonb_object"
    " jsonb_path_exists jsonb_path_match jsonb_path_query jsonb_path_query_array"
    " jsonb_path_query_first jsonb_populate_record jsonb_populate_recordset jsonb_pretty"
    " jsonb_set_lax jsonb_to_record jsonb_to_recordset jsonb_to_tsvector lag last_value lcm lead"
    " like lo_close lo_creat lo_create lo_export lo_from_bytea lo_get lo_import lo_lseek"
    " lo_lseek64 lo_open lo_put lo_tell lo_tell64 lo_truncate lo_truncate64 lo_unlink localtime"
    " loread lower_inc lower_inf lowrite make_time makeaclitem min_scale mode multirange"
    " multirange_intersect_agg_transfn mxid_age nameconcatoid normalize notlike nth_value ntile"
    " numeric_div_trunc numeric_exp numeric_inc numeric_ln numeric_log numeric_sqrt nummultirange"
    " numrange numrange_subdiff oidvectortypes overlaps parse_ident percent_rank percentile_cont"
    " percentile_disc pg_database_size pg_indexes_size pg_notify pg_relation_size pg_table_size"
    " pg_total_relation_size phraseto_tsquery plainto_tsquery plpgsql_call_handler"
    " plpgsql_validator query_to_xml query_to_xml_and_xmlschema query_to_xmlschema radians"
    " range_agg range_intersect_agg range_intersect_agg_transfn range_merge rank regexp_count"
    " regexp_instr regexp_like regexp_matches regexp_split_to_array regexp_split_to_table"
    " regexp_substr regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx"
    " regr_sxy regr_syy row_number row_security_active row_to_json schema_to_xml"
    " schema_to_xml_and_xmlschema schema_to_xmlschema set_bit set_byte setseed sha224 sha384"
    " sin sind sinh stddev stddev_pop stddev_samp string_to_table table_to_xml"
    " table_to_xml_and_xmlschema table_to_xmlschema tan tand tanh textlen timeofday to_ascii"
    " to_char to_date to_number to_timestamp to_tsquery to_tsvector trim_array ts_debug"
    " ts_headline ts_lexize ts_parse ts_stat ts_token_type tsmultirange tsrange tsrange_subdiff"
    " tstzmultirange tstzrange tstzrange_subdiff txid_current txid_current_if_assigned"
    " txid_current_snapshot txid_snapshot_xip txid_snapshot_xmax txid_snapshot_xmin txid_status"
    " txid_visible_in_snapshot unistr upper_inc upper_inf var_pop var_samp variance"
    " websearch_to_tsquery width_bucket xml xml_is_well_formed xml_is_well_formed_content"
    " xml_is_well_formed_document xmlcomment |/ ||/ ~<=~ ~<~ ~>=~ ~>~ ";

// Of functions that have other, supported overloads: "name/argument count" or "name:argument type".
constexpr std::string_view kUnsupportedOverloads =
    " <>:xid =:xid age:xid array_agg:array array_position/3 bpchar/3 btrim:bytea"
    " generate_subscripts/3 has_schema_privilege:oid has_sequence_privilege:oid"
    " has_table_privilege:oid interval/2 isfinite:interval json_extract_path:array"
    " json_extract_path_text:array jsonb_extract_path:array jsonb_extract_path_text:array length/2"
    " ltrim:bytea make_timestamptz/7 numeric/2 regexp_replace/4 regexp_replace/5 regexp_replace/6"
    " rtrim:bytea timestamp/2 timestamptz/2 varchar/3 ";

bool ContainsEntry(std::string_view list, std::string_view entry) {
  return list.find(fmt::format(" {} ", entry)) != std::string_view::npos;
}

}  // namespace

bool IsUnsupportedBuiltin(std::string_view name, std::span<const TypeId> argument_types) {
  const auto has_unsupported_type = [&](TypeId type) {
    return ContainsEntry(
        kUnsupportedOverloads,
        fmt::format("{}:{}", name, IsArrayType(type) ? "array" : FormatType(type)));
  };
  return name.starts_with("pg_") || ContainsEntry(kUnsupportedNames, name) ||
         ContainsEntry(kUnsupportedOverloads, fmt::format("{}/{}", name, argument_types.size())) ||
         std::ranges::any_of(argument_types, has_unsupported_type);
}

}  // namespace tallydb::sql
