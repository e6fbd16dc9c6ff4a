spray_add_subdirectories(${CMAKE_CURRENT_SOURCE_DIR})

# Both roles, and everything below them.
add_library(spray_cluster INTERFACE)
target_link_libraries(spray_cluster INTERFACE spray_coordinator)
