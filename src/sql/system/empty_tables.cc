// The tables of pg_catalog for the kinds of objects that users cannot define.

#include "sql/system/table_builder.h"

namespace tallydb::sql {

void AddEmptyTables(TableBuilder& builder) {
  builder.AddTable("pg_amop", 2602,
                   "oid:oid amopfamily:oid amoplefttype:oid amoprighttype:oid amopstrategy:int2 "
                   "amoppurpose:char amopopr:oid amopmethod:oid amopsortfamily:oid");
  builder.AddTable("pg_amproc", 2603,
                   "oid:oid amprocfamily:oid amproclefttype:oid amprocrighttype:oid amprocnum:int2 "
                   "amproc:regproc");
  builder.AddTable("pg_conversion", 2607,
                   "oid:oid conname:name connamespace:oid conowner:oid conforencoding:int4 "
                   "contoencoding:int4 conproc:regproc condefault:bool");
  builder.AddTable("pg_foreign_data_wrapper", 2328,
                   "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_text "
                   "fdwoptions:_text");
  builder.AddTable("pg_foreign_server", 1417,
                   "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text srvversion:text "
                   "srvacl:_text srvoptions:_text");
  builder.AddTable("pg_foreign_table", 3118, "ftrelid:oid ftserver:oid ftoptions:_text");
  builder.AddTable("pg_parameter_acl", 6243, "oid:oid parname:text paracl:_text");
  builder.AddTable("pg_largeobject_metadata", 2995, "oid:oid lomowner:oid lomacl:_text");

  builder.AddTable("pg_opfamily", 2753,
                   "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid");
  AddPublicationTables(builder);  // The OID of a view depends on the number of tables before it.
  builder.AddTable("pg_range", 3541,
                   "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid "
                   "rngcanonical:regproc rngsubdiff:regproc");
  builder.AddTable("pg_rules", 0, "schemaname:name tablename:name rulename:name definition:text");
  builder.AddTable(
      "pg_seclabels", 0,
      "objoid:oid classoid:oid objsubid:int4 objtype:text objnamespace:oid objname:text "
      "provider:text label:text");
  builder.AddTable("pg_shdescription", 2396, "objoid:oid classoid:oid description:text");
  builder.AddTable("pg_statistic_ext", 3381,
                   "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid "
                   "stxstattarget:int4 stxkeys:int2vector stxkind:_char stxexprs:text");
  AddSubscriptionTable(builder);
  AddPublishedTablesView(builder);
  builder.AddTable("pg_seclabel", 3596,
                   "objoid:oid classoid:oid objsubid:int4 provider:text label:text");
  builder.AddTable("pg_shseclabel", 3592, "objoid:oid classoid:oid provider:text label:text");
  builder.AddTable("pg_stats", 0,
                   "schemaname:name tablename:name attname:name inherited:bool null_frac:float4 "
                   "avg_width:int4 n_distinct:float4 most_common_vals:_text "
                   "most_common_freqs:_float4 histogram_bounds:_text correlation:float4");
  builder.AddTable("pg_user_mappings", 0,
                   "umid:oid srvid:oid srvname:name umuser:oid usename:name umoptions:_text");
  builder.AddTable("pg_transform", 3576,
                   "oid:oid trftype:oid trflang:oid trffromsql:regproc trftosql:regproc");
  builder.AddTable("pg_ts_config", 3602,
                   "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid");
  builder.AddTable("pg_ts_dict", 3600,
                   "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid "
                   "dictinitoption:text");
  builder.AddTable("pg_ts_parser", 3601,
                   "oid:oid prsname:name prsnamespace:oid prsstart:regproc prstoken:regproc "
                   "prsend:regproc prsheadline:regproc prslextype:regproc");
  builder.AddTable("pg_ts_template", 3764,
                   "oid:oid tmplname:name tmplnamespace:oid tmplinit:regproc tmpllexize:regproc");
}

}  // namespace tallydb::sql
