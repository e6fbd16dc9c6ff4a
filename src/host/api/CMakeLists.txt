include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# The program and the tests link this archive; applications link the shared library.
spray_add_library(api spray_attach spray_udp)

add_library(libspray SHARED $<TARGET_OBJECTS:spray_api>)
add_library(spray::spray ALIAS libspray)
set_target_properties(
  libspray
  PROPERTIES OUTPUT_NAME spray
             EXPORT_NAME spray
             VERSION ${PROJECT_VERSION}
             SOVERSION ${PROJECT_VERSION_MAJOR})
target_include_directories(libspray INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                              $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(libspray PRIVATE spray_api $<TARGET_NAME_IF_EXISTS:spray_unprofiled_transport>)
target_link_options(libspray PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

install(TARGETS libspray EXPORT spray)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/spray TYPE INCLUDE)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/spray)
install(EXPORT spray NAMESPACE spray:: FILE spray-config.cmake DESTINATION ${package_directory})
write_basic_package_version_file(spray-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/spray-config-version.cmake
        DESTINATION ${package_directory})

# The paths in the pkg-config file are relative to it, so that any --prefix works.
file(RELATIVE_PATH include_path ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(spray.pc.in spray.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/spray.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

find_program(SPRAY_LOWDOWN lowdown)
if(SPRAY_LOWDOWN)
  set(manual_source ${PROJECT_SOURCE_DIR}/docs/api.md)
  add_custom_command(
    OUTPUT libspray.3
    COMMAND ${SPRAY_LOWDOWN} -s -tman --out-no-smarty --nroff-nolinks
            -Mtitle=libspray -Msection=3 -Msource=spray-${PROJECT_VERSION} -o libspray.3
            ${manual_source}
    DEPENDS ${manual_source})
  add_custom_target(libspray_manual DEPENDS libspray.3)
  add_dependencies(libspray libspray_manual)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/libspray.3 DESTINATION ${CMAKE_INSTALL_MANDIR}/man3)
else()
  message(WARNING "lowdown is not installed, so the manual page libspray(3) is not built")
endif()
