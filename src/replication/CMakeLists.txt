set(generated_source ${CMAKE_CURRENT_BINARY_DIR}/replication.pb.cc)
add_custom_command(
  OUTPUT ${generated_source} ${CMAKE_CURRENT_BINARY_DIR}/replication.pb.h
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR}/src
          --cpp_out=${PROJECT_BINARY_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR}/replication.proto
  DEPENDS replication.proto)

tallydb_add_component(replication
  SOURCES ${generated_source}
  DEPENDS tallydb_log protobuf::libprotobuf OpenSSL::Crypto
  TEST_DEPENDS tallydb_base_testing)
