spray_add_library(forecast spray_sweep)
set_source_files_properties(output.cpp PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O1> SKIP_UNITY_BUILD_INCLUSION ON)
spray_add_page(spray_forecast forecast)
