include(GNUInstallDirs)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(nccl-net-spray MODULE ${sources})
set_target_properties(nccl-net-spray PROPERTIES UNITY_BUILD ${SPRAY_UNITY_BUILD}
                                                INSTALL_RPATH $ORIGIN)
target_link_libraries(nccl-net-spray PRIVATE spray_messaging spray::spray)
# NCCL unloads a plug-in with its last communicator, while threads of version 10 may still run.
target_link_options(
  nccl-net-spray PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  LINKER:-z,nodelete)
install(TARGETS nccl-net-spray DESTINATION ${CMAKE_INSTALL_LIBDIR})
