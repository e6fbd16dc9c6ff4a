spray_add_library(base spray::fmt)
