spray_add_library(backend spray_transport Threads::Threads)
target_include_directories(spray_backend PUBLIC ${PROJECT_SOURCE_DIR}/include)
