spray_add_test(nic spray_nic)
