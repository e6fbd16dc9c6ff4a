if(TARGET spray-fi)
  spray_add_test(allocation spray_collectives spray_messaging spray::spray spray_socket
                 ${SPRAY_FABRIC_LIBRARY})
  target_sources(allocation_test PRIVATE ../serve/processes.cpp)
  target_compile_definitions(
    allocation_test
    PRIVATE SPRAY_PROVIDER_DIRECTORY="$<TARGET_FILE_DIR:spray-fi>"
            SPRAY_NCCL_PLUGIN="$<TARGET_FILE:nccl-net-spray>" SPRAY_PROGRAM="$<TARGET_FILE:spray>")
  add_dependencies(allocation_test spray-fi nccl-net-spray spray)
endif()
