spray_add_test(perf spray_perf)
