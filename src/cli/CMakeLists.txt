# A command registers itself from a static initializer, so these files are not put in an archive.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(spray ${sources})
target_link_libraries(
  spray
  PRIVATE spray::cli11
          spray_engine spray_fuzz
          spray_cluster
          spray_engine
          spray_report
          spray_perf
          spray_scenario
)
target_link_options(spray PRIVATE ${SPRAY_STATIC_RUNTIME_OPTIONS})

# The argument parser runs once; optimizing it would double the time to compile it.
set_source_files_properties(
  main.cpp PROPERTIES COMPILE_OPTIONS "-O0;-fno-lto"
                      COMPILE_DEFINITIONS SPRAY_VERSION="${PROJECT_VERSION}")
