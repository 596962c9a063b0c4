# `cmake --install` and the Debian package (`make package`).
include(GNUInstallDirs)

install(TARGETS tallydb)
install(FILES tallydb@.service DESTINATION lib/systemd/system)
install(FILES alert_rules.yml grafana_dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/tallydb)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/tallydb)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples
        DESTINATION ${CMAKE_INSTALL_DOCDIR} PATTERN __pycache__ EXCLUDE)
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
        DESTINATION ${CMAKE_INSTALL_DOCDIR} OPTIONAL)
if(EXISTS /etc/debian_version)
  set(notices_path ${CMAKE_CURRENT_BINARY_DIR}/THIRD_PARTY_NOTICES)
  install(CODE "execute_process(
    COMMAND \"${CMAKE_CURRENT_SOURCE_DIR}/collect_notices.sh\" \"$<TARGET_FILE:tallydb>\"
    OUTPUT_FILE \"${notices_path}\" COMMAND_ERROR_IS_FATAL ANY)")
  install(FILES ${notices_path} DESTINATION ${CMAKE_INSTALL_DOCDIR})
endif()

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "TallyDB developers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "replicated transactional SQL server")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "TallyDB speaks the PostgreSQL protocol and commits on a majority of its nodes.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, tzdata")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS postgresql-client)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst prerm postrm)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/debian/)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
