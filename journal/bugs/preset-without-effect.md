# `--set hardware.preset` had no effect on a resolved scenario

- **Found by** an independent test of the operator's tools: `operator-swept-preset-without-effect`.
- **How it showed.** A sweep of `ideal,typical` over the scenario.toml of a run with typical hardware gave two equal rows, one labelled `ideal`.
- **Cause.** A resolved scenario has all five keys, and each overrides the preset.
- **Fix.** A preset from `--set` is refused if the file sets every key, and not to that preset's values. The message gives the remedy.
- **Rejected.** Letting it replace the file's keys would change the documented result for a file with a few of them. Refusing such a preset in a file would refuse valid scenarios of 0.2.0. Writing `preset` into the resolved scenario would change the checksums of stored runs.
- **Test.** `HardwareParserTest.RefusesAnOverriddenPresetWithoutEffect`.
