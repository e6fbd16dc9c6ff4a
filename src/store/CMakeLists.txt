spray_add_library(store spray_scenario spray::json)
target_link_libraries(spray_store PRIVATE spray::xxhash spray_workload)
spray_optimize_for_build_time(spray_store)

# This hashes gigabytes of rows in a large run.
set_source_files_properties(fingerprint.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O2>)
target_compile_definitions(spray_store PRIVATE SPRAY_VERSION="${PROJECT_VERSION}")
