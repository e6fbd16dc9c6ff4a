spray_add_library(report spray_metrics spray::json)

# These run once, on little data, and the JSON library dominates their compile time.
set_source_files_properties(summary_json.cpp PROPERTIES COMPILE_OPTIONS -O0)
