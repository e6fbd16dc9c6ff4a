spray_add_library(socket spray_base)
