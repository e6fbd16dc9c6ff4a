spray_add_test(serve spray_api spray_serve)
target_compile_definitions(serve_test PRIVATE SPRAY_PROGRAM="$<TARGET_FILE:spray>")
add_dependencies(serve_test spray)

# The tests above stage their large writes. These also run without staging.
add_test(NAME serve.SlowUploadedPayloads
         COMMAND serve_test
                 --gtest_filter=*BackPressureTest.*:FabricFaultTest.*-*ReceiverThatDoesNotPoll*)
set_tests_properties(serve.SlowUploadedPayloads PROPERTIES ENVIRONMENT SPRAY_SHARED_MEMORY=0)
