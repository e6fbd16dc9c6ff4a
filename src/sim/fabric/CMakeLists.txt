spray_add_library(fabric spray_base)
