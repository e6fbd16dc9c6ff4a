spray_add_test(suspects spray_engine spray_report)

# The library's copies of these are not instrumented.
if(SPRAY_SANITIZERS STREQUAL thread)
  get_target_property(search_sources spray_analysis SPRAY_UNINSTRUMENTED_SOURCES)
  target_sources(suspects_test PRIVATE ${search_sources})
endif()
