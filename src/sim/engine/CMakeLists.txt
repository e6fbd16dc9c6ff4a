spray_add_library(engine spray_fabric spray_nic spray_analysis Threads::Threads)
