spray_add_library(cluster spray_channel spray_engine spray_report)
target_link_libraries(spray_cluster PRIVATE spray::sodium spray::xxhash spray::zstd)

# The authenticated connections are a library of their own, because libspray links them too.
set(channel_sources address authentication frame log network serialization tcp_channel)
list(TRANSFORM channel_sources REPLACE ".+" "${CMAKE_CURRENT_SOURCE_DIR}/\\0.cpp")
get_target_property(cluster_sources spray_cluster SOURCES)
list(REMOVE_ITEM cluster_sources ${channel_sources})
set_target_properties(spray_cluster PROPERTIES SOURCES "${cluster_sources}")
add_library(spray_channel STATIC ${channel_sources})
target_link_libraries(
  spray_channel
  PUBLIC spray_base Threads::Threads
  PRIVATE spray::asio spray::sodium spray::xxhash spray::zstd)
set_target_properties(spray_channel PROPERTIES UNITY_BUILD ${SPRAY_UNITY_BUILD})
