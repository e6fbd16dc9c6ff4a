# Installs the program, its manual and the samples, and describes the Debian package. The libraries in
# src/host install their own files.
include(GNUInstallDirs)

set(manual_page ${PROJECT_BINARY_DIR}/spray.1)
add_custom_command(OUTPUT ${manual_page} COMMAND spray --man-page > ${manual_page} DEPENDS spray)

# Everything that is installed.
add_custom_target(products ALL DEPENDS ${manual_page})
add_dependencies(products libspray nccl-net-spray)
if(TARGET spray-fi)
  add_dependencies(products spray-fi)
endif()

install(TARGETS spray)
install(FILES ${manual_page} DESTINATION ${CMAKE_INSTALL_MANDIR}/man1)
install(DIRECTORY scenarios DESTINATION ${CMAKE_INSTALL_DATADIR}/spray)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(DIRECTORY deploy docs examples TYPE DOC)
install(DIRECTORY third_party TYPE DOC FILES_MATCHING PATTERN "LICENSE*")

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The spray maintainers <maintainers@spray.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "packet-spraying reliable transport and fabric simulator")
set(CPACK_PACKAGE_DESCRIPTION
    "The packet-level simulator of a multi-plane Clos fabric, the transport as a
library with a C API, a libfabric provider and a network plug-in for NCCL.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
