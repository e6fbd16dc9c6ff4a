spray_add_library(base fmt::fmt-header-only)
