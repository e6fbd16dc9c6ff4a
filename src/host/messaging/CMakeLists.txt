# It calls libspray through the public API, so its dependents link spray::spray.
spray_add_library(messaging spray_backend)
