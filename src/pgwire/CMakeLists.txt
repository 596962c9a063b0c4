tallydb_add_component(pgwire DEPENDS tallydb_sql)
if(TALLYDB_BUILD_TESTS)
  target_link_libraries(socket_io_benchmark PRIVATE uring)
endif()
