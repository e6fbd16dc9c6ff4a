spray_add_library(sweep spray_cluster)
spray_optimize_for_build_time(spray_sweep)

spray_add_page(spray_sweep sweep)
