spray_add_test(aicb spray_aicb spray_workload)
