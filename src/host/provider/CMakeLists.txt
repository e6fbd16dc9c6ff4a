include(GNUInstallDirs)

find_library(SPRAY_FABRIC_LIBRARY fabric)
if(NOT SPRAY_FABRIC_LIBRARY)
  message(WARNING "libfabric is not installed, so the provider libspray-fi.so is not built")
  return()
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(spray-fi MODULE ${sources})
set_target_properties(spray-fi PROPERTIES UNITY_BUILD ${SPRAY_UNITY_BUILD})
target_compile_definitions(spray-fi PRIVATE SPRAY_VERSION_MAJOR=${PROJECT_VERSION_MAJOR}
                                            SPRAY_VERSION_MINOR=${PROJECT_VERSION_MINOR})
target_link_libraries(spray-fi PRIVATE spray::spray spray_messaging spray_channel spray_socket
                                       ${SPRAY_FABRIC_LIBRARY})
target_link_options(spray-fi PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:-z,nodelete)

# libfabric searches the directory `libfabric` beside itself, and FI_PROVIDER_PATH.
set_target_properties(spray-fi PROPERTIES INSTALL_RPATH $ORIGIN/..)
install(TARGETS spray-fi DESTINATION ${CMAKE_INSTALL_LIBDIR}/libfabric)
