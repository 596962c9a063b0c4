#include "sql/catalog/available_extensions.h"

namespace tallydb::sql {
namespace {

constexpr ExtensionFunction kPgcryptoFunctions[] = {
    {"digest(bytea, text) RETURNS bytea IMMUTABLE", "tallydb_digest($1, $2)"},
    {"digest(text, text) RETURNS bytea IMMUTABLE", "tallydb_digest($1, $2)"},
    {"hmac(bytea, bytea, text) RETURNS bytea IMMUTABLE", "tallydb_hmac($1, $2, $3)"},
    {"hmac(text, text, text) RETURNS bytea IMMUTABLE", "tallydb_hmac($1, $2, $3)"},
    {"crypt(text, text) RETURNS text IMMUTABLE", "tallydb_hash_password($1, $2)"},
    {"gen_salt(text) RETURNS text", "tallydb_generate_salt($1, 0)"},
    {"gen_salt(text, int) RETURNS text", "tallydb_generate_salt($1, $2)"},
    {"encrypt(bytea, bytea, text) RETURNS bytea IMMUTABLE", "tallydb_encrypt($1, $2, $3)"},
    {"decrypt(bytea, bytea, text) RETURNS bytea IMMUTABLE", "tallydb_decrypt($1, $2, $3)"},
    {"encrypt_iv(bytea, bytea, bytea, text) RETURNS bytea IMMUTABLE",
     "tallydb_encrypt($1, $2, $3, $4)"},
    {"decrypt_iv(bytea, bytea, bytea, text) RETURNS bytea IMMUTABLE",
     "tallydb_decrypt($1, $2, $3, $4)"},
    {"pgp_sym_encrypt(text, text) RETURNS bytea", "tallydb_pgp_encrypt($1, $2, '')"},
    {"pgp_sym_encrypt(text, text, text) RETURNS bytea", "tallydb_pgp_encrypt($1, $2, $3)"},
    {"pgp_sym_encrypt_bytea(bytea, text) RETURNS bytea", "tallydb_pgp_encrypt($1, $2, '')"},
    {"pgp_sym_encrypt_bytea(bytea, text, text) RETURNS bytea", "tallydb_pgp_encrypt($1, $2, $3)"},
    {"pgp_sym_decrypt(bytea, text) RETURNS text IMMUTABLE", "tallydb_pgp_decrypt_text($1, $2, '')"},
    {"pgp_sym_decrypt(bytea, text, text) RETURNS text IMMUTABLE",
     "tallydb_pgp_decrypt_text($1, $2, $3)"},
    {"pgp_sym_decrypt_bytea(bytea, text) RETURNS bytea IMMUTABLE",
     "tallydb_pgp_decrypt_bytes($1, $2, '')"},
    {"pgp_sym_decrypt_bytea(bytea, text, text) RETURNS bytea IMMUTABLE",
     "tallydb_pgp_decrypt_bytes($1, $2, $3)"},
    {"gen_random_bytes(int) RETURNS bytea", "tallydb_random_bytes($1)"},
    {"gen_random_uuid() RETURNS uuid", "gen_random_uuid()"}};

constexpr ExtensionFunction kTrigramFunctions[] = {
    {"similarity(text, text) RETURNS real IMMUTABLE", "tallydb_similarity($1, $2)"}};

constexpr ExtensionFunction kUnaccentFunctions[] = {
    {"unaccent(text) RETURNS text STABLE", "tallydb_unaccent('unaccent', $1)"},
    {"unaccent(text, text) RETURNS text STABLE", "tallydb_unaccent($1, $2)"}};

constexpr ExtensionFunction kUuidFunctions[] = {
    {"uuid_nil() RETURNS uuid IMMUTABLE", "uuid '00000000-0000-0000-0000-000000000000'"},
    {"uuid_ns_dns() RETURNS uuid IMMUTABLE", "uuid '6ba7b810-9dad-11d1-80b4-00c04fd430c8'"},
    {"uuid_ns_url() RETURNS uuid IMMUTABLE", "uuid '6ba7b811-9dad-11d1-80b4-00c04fd430c8'"},
    {"uuid_ns_oid() RETURNS uuid IMMUTABLE", "uuid '6ba7b812-9dad-11d1-80b4-00c04fd430c8'"},
    {"uuid_ns_x500() RETURNS uuid IMMUTABLE", "uuid '6ba7b814-9dad-11d1-80b4-00c04fd430c8'"},
    {"uuid_generate_v1() RETURNS uuid", "tallydb_time_uuid()"},
    {"uuid_generate_v1mc() RETURNS uuid", "tallydb_time_uuid()"},
    {"uuid_generate_v3(namespace uuid, name text) RETURNS uuid IMMUTABLE",
     "tallydb_md5_uuid($1, $2)"},
    {"uuid_generate_v4() RETURNS uuid", "gen_random_uuid()"},
    {"uuid_generate_v5(namespace uuid, name text) RETURNS uuid IMMUTABLE",
     "tallydb_sha1_uuid($1, $2)"}};

constexpr ExtensionDefinition kExtensions[] = {
    // Its view and its function are built in.
    {"pg_stat_statements",
     "1.10",
     "track planning and execution statistics of all SQL statements executed",
     {}},
    {"btree_gin", "1.3", "support for indexing common datatypes in GIN"},
    {"btree_gist", "1.7", "support for indexing common datatypes in GiST"},
    {"pg_trgm", "1.6", "text similarity measurement and index searching based on trigrams",
     kTrigramFunctions},
    {"unaccent", "1.1", "text search dictionary that removes accents", kUnaccentFunctions},
    {"pgcrypto", "1.3", "cryptographic functions", kPgcryptoFunctions},
    {"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)", kUuidFunctions}};

}  // namespace

std::span<const ExtensionDefinition> GetExtensionDefinitions() { return kExtensions; }

void VisitAvailableExtensions(
    absl::FunctionRef<void(std::string_view, std::string_view, std::string_view)> visit) {
  visit("plpgsql", "1.0", "PL/pgSQL procedural language");
  for (const ExtensionDefinition& extension : kExtensions)
    visit(extension.name, extension.version, extension.comment);
}

}  // namespace tallydb::sql
