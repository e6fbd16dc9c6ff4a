spray_add_test(serve spray_api spray_serve)
target_compile_definitions(serve_test PRIVATE SPRAY_PROGRAM="$<TARGET_FILE:spray>")
add_dependencies(serve_test spray)
