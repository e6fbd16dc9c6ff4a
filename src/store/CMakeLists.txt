spray_add_library(store spray_workload spray::json)
target_link_libraries(spray_store PRIVATE spray::xxhash)
spray_optimize_for_build_time(spray_store)
