# A further `--set hardware.KEY` hid a preset without effect

- **Found by** an independent test of the operator's tools.
- **How it showed.** A sweep of a resolved scenario over both presets, with `--set hardware.clock_offset=0ns`, labelled typical hardware as ideal.
- **Cause.** The [check](preset-without-effect.md) required every key to come from the file.
- **Fix.** The preset is refused if every key is set, and one from the file differs from it.
- **Test.** `HardwareParserTest.RefusesAnOverriddenPresetWithoutEffect`.
- **Rejected.** Comparing the whole configuration: it would refuse the file's own preset beside a `--set` of one key.
