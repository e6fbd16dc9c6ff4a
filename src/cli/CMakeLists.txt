# A command registers itself from a static initializer, so these files are not put in an archive.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(spray ${sources})
target_link_libraries(
  spray
  PRIVATE spray::cli11
          spray_aicb
          spray_chakra
          spray_cluster
          spray_engine
          spray_forecast
          spray_fuzz
          spray_report
          spray_perf
          spray_serve
          spray_sweep
)
target_link_options(spray PRIVATE ${SPRAY_STATIC_RUNTIME_OPTIONS})
set_target_properties(spray PROPERTIES UNITY_BUILD ${SPRAY_UNITY_BUILD})
# With -fno-lto, this object can supply one alias of a constructor and the libraries the other, which
# crashes the link-time optimizer of GCC 12.
target_compile_options(spray PRIVATE $<$<CONFIG:Release>:-O1>)
target_compile_definitions(spray PRIVATE SPRAY_VERSION="${PROJECT_VERSION}")

add_subdirectory(demo)
add_subdirectory(training)
