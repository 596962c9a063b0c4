// tests/differential/test_differential_builtins.py checks these lists against PostgreSQL 15.

#include "sql/functions/unsupported_builtins.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

// Each entry is between spaces.
constexpr std::string_view kUnsupportedNames =
    " *< *<= *<> *= *> *>= @? @@ abbrev aclcontains acldefault aclinsert aclremove acos acosd"
    " acosh amvalidate anytextcat area array_dims array_eq array_fill array_ge array_gt"
    " array_larger array_le array_lt array_ne array_positions array_replace array_send"
    " array_smaller array_to_json array_to_tsvector arraycontained arraycontains arrayoverlap"
    " asin asind asinh atan atan2 atan2d atand atanh binary_upgrade_create_empty_extension"
    " binary_upgrade_set_missing_value binary_upgrade_set_next_array_pg_type_oid"
    " binary_upgrade_set_next_heap_pg_class_oid binary_upgrade_set_next_heap_relfilenode"
    " binary_upgrade_set_next_index_pg_class_oid binary_upgrade_set_next_index_relfilenode"
    " binary_upgrade_set_next_multirange_array_pg_type_oid"
    " binary_upgrade_set_next_multirange_pg_type_oid binary_upgrade_set_next_pg_authid_oid"
    " binary_upgrade_set_next_pg_enum_oid binary_upgrade_set_next_pg_tablespace_oid"
    " binary_upgrade_set_next_pg_type_oid binary_upgrade_set_next_toast_pg_class_oid"
    " binary_upgrade_set_next_toast_relfilenode binary_upgrade_set_record_init_privs bit"
    " bit_count booland_statefunc booleq boolge boolgt boolle boollt boolne boolor_statefunc"
    " bound_box box bpchar_larger bpchar_pattern_ge bpchar_pattern_gt bpchar_pattern_le"
    " bpchar_pattern_lt bpchar_smaller bpcharcmp bpchareq bpcharge bpchargt bpchariclike"
    " bpcharicnlike bpcharicregexeq bpcharicregexne bpcharle bpcharlike bpcharlt bpcharne"
    " bpcharnlike bpcharregexeq bpcharregexne bpcharsend brin_desummarize_range"
    " brin_summarize_new_values brin_summarize_range broadcast btarraycmp btboolcmp"
    " btbpchar_pattern_cmp btcharcmp btequalimage btfloat48cmp btfloat4cmp btfloat84cmp"
    " btfloat8cmp btint24cmp btint28cmp btint2cmp btint42cmp btint48cmp btint4cmp btint82cmp"
    " btint84cmp btint8cmp btnamecmp btnametextcmp btoidcmp btoidvectorcmp btrecordcmp"
    " btrecordimagecmp bttext_pattern_cmp bttextcmp bttextnamecmp btvarstrequalimage byteacat"
    " byteacmp byteaeq byteage byteagt byteale bytealike bytealt byteane byteanlike cash_words"
    " center chareq charge chargt charle charlt charne charsend cidr circle convert corr cos cosd"
    " cosh cot cotd covar_pop covar_samp cume_dist current_query current_time currtid2"
    " cursor_to_xml cursor_to_xmlschema database_to_xml database_to_xml_and_xmlschema"
    " database_to_xmlschema date_cmp date_cmp_timestamp date_cmp_timestamptz date_eq"
    " date_eq_timestamp date_eq_timestamptz date_ge date_ge_timestamp date_ge_timestamptz date_gt"
    " date_gt_timestamp date_gt_timestamptz date_larger date_le date_le_timestamp"
    " date_le_timestamptz date_lt date_lt_timestamp date_lt_timestamptz date_mi date_mi_interval"
    " date_mii date_ne date_ne_timestamp date_ne_timestamptz date_pl_interval date_pli"
    " date_smaller datemultirange daterange daterange_subdiff dcbrt degrees dense_rank dexp"
    " diagonal diameter dlog1 dlog10 dpow dround dsqrt dtrunc enum_cmp enum_eq enum_first enum_ge"
    " enum_gt enum_larger enum_last enum_le enum_lt enum_ne enum_range enum_send enum_smaller"
    " factorial family first_value float48div float48eq float48ge float48gt float48le float48lt"
    " float48mi float48mul float48ne float48pl float4_accum float4abs float4div float4eq float4ge"
    " float4gt float4larger float4le float4lt float4mi float4mul float4ne float4pl float4smaller"
    " float4um float4up float84div float84eq float84ge float84gt float84le float84lt float84mi"
    " float84mul float84ne float84pl float8_accum float8_avg float8_combine float8_corr"
    " float8_covar_pop float8_covar_samp float8_regr_accum float8_regr_avgx float8_regr_avgy"
    " float8_regr_combine float8_regr_intercept float8_regr_r2 float8_regr_slope float8_regr_sxx"
    " float8_regr_sxy float8_regr_syy float8_stddev_pop float8_stddev_samp float8_var_pop"
    " float8_var_samp float8abs float8div float8eq float8ge float8gt float8larger float8le"
    " float8lt float8mi float8mul float8ne float8pl float8smaller float8um float8up"
    " fmgr_c_validator fmgr_internal_validator fmgr_sql_validator gcd get_bit"
    " get_current_ts_config getdatabaseencoding getpgusername gin_clean_pending_list"
    " gin_cmp_tslexeme gin_compare_jsonb has_any_column_privilege has_column_privilege"
    " has_database_privilege has_foreign_data_wrapper_privilege has_function_privilege"
    " has_language_privilege has_parameter_privilege has_server_privilege"
    " has_tablespace_privilege has_type_privilege hash_array hash_array_extended hash_numeric"
    " hash_numeric_extended hash_record hash_record_extended hashbpchar hashbpcharextended"
    " hashchar hashcharextended hashenum hashenumextended hashfloat4 hashfloat4extended"
    " hashfloat8 hashfloat8extended hashint2 hashint2extended hashint4 hashint4extended hashint8"
    " hashint8extended hashname hashnameextended hashoid hashoidextended hashoidvector"
    " hashoidvectorextended height host hostmask in_range inet_client_addr inet_client_port"
    " inet_merge inet_same_family inet_server_addr inet_server_port int24div int24eq int24ge"
    " int24gt int24le int24lt int24mi int24mul int24ne int24pl int28div int28eq int28ge int28gt"
    " int28le int28lt int28mi int28mul int28ne int28pl int2_avg_accum int2_avg_accum_inv int2_sum"
    " int2abs int2and int2div int2eq int2ge int2gt int2int4_sum int2larger int2le int2lt int2mi"
    " int2mod int2mul int2ne int2not int2or int2pl int2shl int2shr int2smaller int2um int2up"
    " int2vectorsend int2xor int42div int42eq int42ge int42gt int42le int42lt int42mi int42mul"
    " int42ne int42pl int48div int48eq int48ge int48gt int48le int48lt int48mi int48mul int48ne"
    " int48pl int4_avg_accum int4_avg_accum_inv int4_avg_combine int4_sum int4abs int4and int4div"
    " int4eq int4ge int4gt int4inc int4larger int4le int4lt int4mi int4mod int4mul int4multirange"
    " int4ne int4not int4or int4pl int4range int4range_subdiff int4shl int4shr int4smaller int4um"
    " int4up int4xor int82div int82eq int82ge int82gt int82le int82lt int82mi int82mul int82ne"
    " int82pl int84div int84eq int84ge int84gt int84le int84lt int84mi int84mul int84ne int84pl"
    " int8_avg int8_sum int8abs int8and int8dec int8dec_any int8div int8eq int8ge int8gt int8inc"
    " int8inc_any int8inc_float8_float8 int8larger int8le int8lt int8mi int8mod int8mul"
    " int8multirange int8ne int8not int8or int8pl int8range int8range_subdiff int8shl int8shr"
    " int8smaller int8um int8up int8xor integer_pl_date interval_accum interval_accum_inv"
    " interval_avg interval_cmp interval_combine interval_div interval_eq interval_ge interval_gt"
    " interval_hash interval_hash_extended interval_larger interval_le interval_lt interval_mi"
    " interval_mul interval_ne interval_pl interval_pl_date interval_pl_timestamp"
    " interval_pl_timestamptz interval_smaller interval_um is_normalized isclosed isempty"
    " ishorizontal isopen isparallel isperp isvertical json_array_element json_array_element_text"
    " json_object json_object_field json_object_field_text json_populate_record"
    " json_populate_recordset json_send json_strip_nulls json_to_record json_to_recordset"
    " json_to_tsvector jsonb_array_element jsonb_array_element_text jsonb_cmp jsonb_concat"
    " jsonb_contained jsonb_contains jsonb_delete jsonb_delete_path jsonb_eq jsonb_ge jsonb_gt"
    " jsonb_hash jsonb_hash_extended jsonb_insert jsonb_le jsonb_lt jsonb_ne jsonb_object"
    " jsonb_object_field jsonb_object_field_text jsonb_path_exists jsonb_path_exists_tz"
    " jsonb_path_match jsonb_path_match_tz jsonb_path_query jsonb_path_query_array"
    " jsonb_path_query_array_tz jsonb_path_query_first jsonb_path_query_first_tz"
    " jsonb_path_query_tz jsonb_populate_record jsonb_populate_recordset jsonb_pretty jsonb_send"
    " jsonb_set_lax jsonb_to_record jsonb_to_recordset jsonb_to_tsvector lag last_value lcm lead"
    " like line lo_close lo_creat lo_create lo_export lo_from_bytea lo_get lo_import lo_lseek"
    " lo_lseek64 lo_open lo_put lo_tell lo_tell64 lo_truncate lo_truncate64 lo_unlink localtime"
    " loread lower_inc lower_inf lowrite lseg macaddr macaddr8 macaddr8_set7bit make_time"
    " makeaclitem masklen min_scale mode money mul_d_interval multirange"
    " multirange_intersect_agg_transfn mxid_age nameconcatoid nameeq nameeqtext namege namegetext"
    " namegt namegttext nameiclike nameicnlike nameicregexeq nameicregexne namele nameletext"
    " namelike namelt namelttext namene namenetext namenlike nameregexeq nameregexne namesend"
    " netmask network normalize notlike npoints nth_value ntile numeric_abs numeric_add"
    " numeric_cmp numeric_div numeric_div_trunc numeric_eq numeric_exp numeric_ge numeric_gt"
    " numeric_inc numeric_larger numeric_le numeric_ln numeric_log numeric_lt numeric_mod"
    " numeric_mul numeric_ne numeric_power numeric_smaller numeric_sqrt numeric_sub"
    " numeric_uminus numeric_uplus nummultirange numnode numrange numrange_subdiff oideq oidge"
    " oidgt oidlarger oidle oidlt oidne oidsend oidsmaller oidvectoreq oidvectorge oidvectorgt"
    " oidvectorle oidvectorlt oidvectorne oidvectorsend oidvectortypes overlaps parse_ident path"
    " pclose percent_rank percentile_cont percentile_disc pg_database_size pg_indexes_size"
    " pg_notify pg_relation_size pg_table_size pg_total_relation_size phraseto_tsquery"
    " plainto_tsquery plpgsql_call_handler plpgsql_validator point polygon popen"
    " postgresql_fdw_validator query_to_xml query_to_xml_and_xmlschema query_to_xmlschema"
    " querytree radians radius range_agg range_intersect_agg range_intersect_agg_transfn"
    " range_merge rank record_eq record_ge record_gt record_image_eq record_image_ge"
    " record_image_gt record_image_le record_image_lt record_image_ne record_le record_lt"
    " record_ne record_send regclasssend regexp_count regexp_instr regexp_like regexp_matches"
    " regexp_split_to_array regexp_split_to_table regexp_substr regnamespacesend regproceduresend"
    " regprocsend regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx"
    " regr_sxy regr_syy regrolesend regtypesend row_number row_security_active row_to_json"
    " satisfies_hash_partition schema_to_xml schema_to_xml_and_xmlschema schema_to_xmlschema"
    " set_bit set_byte set_masklen setseed setweight sha224 sha384 similar_escape sin sind sinh"
    " slope spg_poly_quad_compress stddev stddev_pop stddev_samp string_to_table strip"
    " table_to_xml table_to_xml_and_xmlschema table_to_xmlschema tan tand tanh text_ge text_gt"
    " text_larger text_le text_lt text_pattern_ge text_pattern_gt text_pattern_le text_pattern_lt"
    " text_smaller textanycat textcat texteq texteqname textgename textgtname texticlike"
    " texticnlike texticregexeq texticregexne textlen textlename textlike textltname textne"
    " textnename textnlike textregexeq textregexne time timeofday timestamp_cmp"
    " timestamp_cmp_date timestamp_cmp_timestamptz timestamp_eq timestamp_eq_date"
    " timestamp_eq_timestamptz timestamp_ge timestamp_ge_date timestamp_ge_timestamptz"
    " timestamp_gt timestamp_gt_date timestamp_gt_timestamptz timestamp_hash"
    " timestamp_hash_extended timestamp_larger timestamp_le timestamp_le_date"
    " timestamp_le_timestamptz timestamp_lt timestamp_lt_date timestamp_lt_timestamptz"
    " timestamp_mi timestamp_mi_interval timestamp_ne timestamp_ne_date timestamp_ne_timestamptz"
    " timestamp_pl_interval timestamp_smaller timestamptz_cmp timestamptz_cmp_date"
    " timestamptz_cmp_timestamp timestamptz_eq timestamptz_eq_date timestamptz_eq_timestamp"
    " timestamptz_ge timestamptz_ge_date timestamptz_ge_timestamp timestamptz_gt"
    " timestamptz_gt_date timestamptz_gt_timestamp timestamptz_larger timestamptz_le"
    " timestamptz_le_date timestamptz_le_timestamp timestamptz_lt timestamptz_lt_date"
    " timestamptz_lt_timestamp timestamptz_mi timestamptz_mi_interval timestamptz_ne"
    " timestamptz_ne_date timestamptz_ne_timestamp timestamptz_pl_interval timestamptz_smaller"
    " timetz to_ascii to_char to_date to_number to_regcollation to_regoper to_regoperator"
    " to_regproc to_regprocedure to_regrole to_timestamp to_tsquery to_tsvector trim_array"
    " ts_debug ts_delete ts_filter ts_headline ts_lexize ts_match_tt ts_parse ts_rank ts_rank_cd"
    " ts_rewrite ts_stat ts_token_type tsmultirange tsquery_phrase tsrange tsrange_subdiff"
    " tstzmultirange tstzrange tstzrange_subdiff"
    " txid_current_snapshot txid_snapshot_xip txid_snapshot_xmax txid_snapshot_xmin"
    " txid_visible_in_snapshot unistr unknownsend upper_inc upper_inf uuid_cmp uuid_eq uuid_ge"
    " uuid_gt uuid_hash uuid_hash_extended uuid_le uuid_lt uuid_ne var_pop var_samp varbit"
    " varcharsend variance void_send websearch_to_tsquery width width_bucket xideq xideqint4"
    " xidneq xidneqint4 xidsend xid xid8_larger xid8_smaller xid8cmp xid8eq xid8ge xid8gt xid8le "
    "xid8lt xid8ne xid8send xml xml_is_well_formed xml_is_well_formed_content"
    " xml_is_well_formed_document xmlagg xmlcomment xmlexists xmlvalidate xpath xpath_exists |/"
    " ||/ ~<=~ ~<~ ~>=~ ~>~ ";

constexpr std::string_view kUnsupportedPgcryptoNames =
    " armor crypt dearmor decrypt decrypt_iv encrypt encrypt_iv gen_salt ";

// A function of time, inet or cidr that has one of these in its name.
constexpr std::string_view kTimeAndNetworkNameParts[] = {"time", "net", "cidr"};

// Of functions that have other, supported overloads: "name/argument count" or "name:argument type".
constexpr std::string_view kUnsupportedOverloads =

    " <>:xid =:xid age:xid array_agg:array  bpchar/3 btrim:bytea"
    "  has_schema_privilege:oid has_sequence_privilege:oid"
    " has_table_privilege:oid interval/2 bit/2 json_extract_path:array"
    " json_extract_path_text:array jsonb_extract_path:array jsonb_extract_path_text:array length/2"
    " like_escape:bytea ltrim:bytea make_timestamptz/7 numeric/2 regexp_replace/4 regexp_replace/5 "
    "regexp_replace/6"
    " +:pg_lsn -:pg_lsn max:pg_lsn min:pg_lsn numeric_pl_pg_lsn:pg_lsn"
    " rtrim:bytea timestamp/2 timestamptz/2 varchar/3 ";

}  // namespace

bool IsUnsupportedBuiltin(std::string_view name, std::span<const TypeId> argument_types) {
  const auto has_unsupported_type = [&](TypeId type) {
    if (IsBitType(type) &&
        (name.find("bit") != std::string_view::npos || name == "position" || name == "overlay"))
      return true;
    if ((type == TypeId::kTime || IsNetworkType(type)) &&
        std::ranges::any_of(kTimeAndNetworkNameParts, [&](std::string_view part) {
          return name.find(part) != std::string_view::npos;
        }))
      return true;
    return ContainsWord(kUnsupportedOverloads,
                        fmt::format("{}:{}", name, IsArrayType(type) ? "array" : FormatType(type)));
  };
  const bool is_unsupported_cast =
      argument_types.size() == 1 &&
      ResolveTypeName(name).GetStatus().GetCode() == StatusCode::kFeatureNotSupported;
  return is_unsupported_cast || name.starts_with("pg_") || name.starts_with("pgp_") ||
         name.ends_with("word_similarity") || name == "show_trgm" ||
         ContainsWord(kUnsupportedPgcryptoNames, name) || ContainsWord(kUnsupportedNames, name) ||
         ContainsWord(kUnsupportedOverloads, fmt::format("{}/{}", name, argument_types.size())) ||
         std::ranges::any_of(argument_types, has_unsupported_type);
}

}  // namespace tallydb::sql
