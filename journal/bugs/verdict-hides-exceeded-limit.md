# A verdict did not say that a limit was exceeded

- **Found by** an independent review of the verdicts.
- **Symptom.** A miss of P3 read `inconclusive` without a control, beside another fault or after an injection, like a step that is only too large to judge. It read `held` if the control recovered late too, and `not_tested`, without any figure, if a later crash failed a write. A miss of P4 under a fault or beside other traffic read `not_tested`.
- **Cause.** One value answered two questions: whether a limit was exceeded, and whether the transport caused that.
- **Fix.** `promises[].limit_exceeded` answers the first, over all failures and incasts. The evidence then begins with `Limit exceeded`, and the terminal and the report's badge show it. A fifth verdict would have broken programs that know the four. No limit changed.
- **Not fixed.** A harmless fault can still give `broken`, since it changes every later draw. Nothing is owed for unposted writes, and a step of over 2^27 packets has only a bound on its pace, for which the field is `null`.
- **Test.** `ExceededLimitTest`.
- **Cost.** None.
