spray_add_library(scenario spray_base spray::csv spray::toml)
