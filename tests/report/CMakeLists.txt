spray_add_test(report spray_report)
