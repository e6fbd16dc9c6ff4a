if(TARGET spray-fi)
  spray_add_test(provider spray::spray spray_messaging spray_socket ${SPRAY_FABRIC_LIBRARY})
  # failure_policy_test.cpp needs this part of the provider. The other tests load it by its name.
  target_sources(provider_test PRIVATE ../serve/processes.cpp
                                       ${PROJECT_SOURCE_DIR}/src/host/provider/failure_policy.cpp)
  target_compile_definitions(
    provider_test PRIVATE SPRAY_PROVIDER_DIRECTORY="$<TARGET_FILE_DIR:spray-fi>"
                          SPRAY_PROGRAM="$<TARGET_FILE:spray>")
  add_dependencies(provider_test spray-fi spray)
endif()
