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

# A sanitizer has its own malloc, and loads the C++ runtime with the program.
if(TARGET spray-fi AND NOT SPRAY_SANITIZERS)
  add_executable(full_heap_client full_heap_client.c)
  target_link_libraries(full_heap_client PRIVATE ${SPRAY_FABRIC_LIBRARY})
  add_dependencies(full_heap_client spray-fi)
  add_test(NAME FullHeapTest.FirstCallOfAThreadFails COMMAND full_heap_client)
  add_test(NAME KnownIssueFullHeapTest.RuntimeWasUsedBeforeTheProviderIsLoaded
           COMMAND full_heap_client --used-runtime)
  set_tests_properties(
    FullHeapTest.FirstCallOfAThreadFails
    KnownIssueFullHeapTest.RuntimeWasUsedBeforeTheProviderIsLoaded
    PROPERTIES ENVIRONMENT "FI_PROVIDER=spray;FI_PROVIDER_PATH=$<TARGET_FILE_DIR:spray-fi>"
               SKIP_REGULAR_EXPRESSION "skipped:")
  set_tests_properties(KnownIssueFullHeapTest.RuntimeWasUsedBeforeTheProviderIsLoaded
                       PROPERTIES PASS_REGULAR_EXPRESSION "memory for thread-local data")
endif()
