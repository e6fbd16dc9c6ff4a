spray_add_library(cluster spray_engine spray_report)
target_link_libraries(spray_cluster PRIVATE spray::asio spray::sodium spray::xxhash spray::zstd)
