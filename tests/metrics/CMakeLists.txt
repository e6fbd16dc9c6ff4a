spray_add_test(metrics spray_metrics)
