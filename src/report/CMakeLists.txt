spray_add_library(report spray_metrics spray::json)
target_link_libraries(spray_report PRIVATE spray::xxhash)
spray_optimize_for_build_time(spray_report)
target_compile_definitions(spray_report PRIVATE SPRAY_VERSION="${PROJECT_VERSION}")

# Reads the file at `path` into `variable`, and configures again when the file changes.
function(read_page_part variable path)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} contents)
  string(REGEX REPLACE "//# sourceMappingURL=[^\n]*" "" contents "${contents}")
  set(${variable} "${contents}" PARENT_SCOPE)
endfunction()

set(third_party ${PROJECT_SOURCE_DIR}/third_party)
read_page_part(CHART_LICENSE ${third_party}/chart.js/LICENSE.md)
read_page_part(CHART_SCRIPT ${third_party}/chart.js/chart.umd.min.js)
read_page_part(MATRIX_LICENSE ${third_party}/chartjs-chart-matrix/LICENSE)
read_page_part(MATRIX_SCRIPT ${third_party}/chartjs-chart-matrix/chartjs-chart-matrix.min.js)
read_page_part(PAGE_STYLE ${CMAKE_CURRENT_SOURCE_DIR}/page/style.css)
read_page_part(FORMAT_SCRIPT ${CMAKE_CURRENT_SOURCE_DIR}/page/format.js)
read_page_part(CHARTS_SCRIPT ${CMAKE_CURRENT_SOURCE_DIR}/page/charts.js)
read_page_part(CRITICAL_PATH_SCRIPT ${CMAKE_CURRENT_SOURCE_DIR}/page/critical_path.js)
read_page_part(FINDINGS_SCRIPT ${CMAKE_CURRENT_SOURCE_DIR}/page/findings.js)
read_page_part(SECTIONS_SCRIPT ${CMAKE_CURRENT_SOURCE_DIR}/page/sections.js)
read_page_part(page_template ${CMAKE_CURRENT_SOURCE_DIR}/page/report.html)
string(CONFIGURE "${page_template}" PAGE @ONLY)
configure_file(page/page.cpp.in page.cpp @ONLY)
target_sources(spray_report PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page.cpp)

# These loop over millions of routes or rows in a large run.
set_source_files_properties(arrival_skew.cpp component_index.cpp event_attribution.cpp route_index.cpp
                            row_file.cpp source_model.cpp stripe_sample.cpp suspects.cpp
                            PROPERTIES COMPILE_OPTIONS $<$<CONFIG:Release>:-O2>)
