spray_add_test(nccl spray::spray spray_backend spray_socket)
# The other tests load the plug-in, as NCCL does.
target_sources(nccl_test PRIVATE ../serve/processes.cpp
                                 ${PROJECT_SOURCE_DIR}/src/host/nccl/interface_selection.cpp)
target_compile_definitions(nccl_test PRIVATE SPRAY_NCCL_PLUGIN="$<TARGET_FILE:nccl-net-spray>"
                                             SPRAY_PROGRAM="$<TARGET_FILE:spray>")
add_dependencies(nccl_test nccl-net-spray spray)
