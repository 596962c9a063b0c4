tallydb_add_component(base DEPENDS
  absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
  absl::function_ref absl::inlined_vector absl::strings absl::time Boost::context fmt::fmt
  ICU::uc GnuTLS::GnuTLS OpenSSL::Crypto spdlog::spdlog Threads::Threads uring
  nlohmann_json::nlohmann_json
  TEST_DEPENDS OpenSSL::SSL)
