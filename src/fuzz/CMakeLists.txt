spray_add_library(fuzz spray_engine)
