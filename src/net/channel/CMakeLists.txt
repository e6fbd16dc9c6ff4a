spray_add_library(channel spray_base Threads::Threads)
target_link_libraries(spray_channel PRIVATE spray::asio spray::sodium spray::xxhash spray::zstd)
