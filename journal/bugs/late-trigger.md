# A delivery after a timeout ended a run with an internal error

Script: `transport/late-trigger-internal-error`. Found by `spray fuzz`, seed 610447 of 0.2.0, in an independent test of the transport.

## Symptom

``invariant `!is_planned || time == step_start_ + write.start` failed``, with status 3.

## Cause

A write that had timed out was delivered later and activated a trigger. The engine ran on until the activation had arrived, but the next step's start followed only from the
senders' completions, and lay before the engine's time.

## Fix

An activation counts as a completion for the start of the next step. A successful write is delivered before its sender's completion, so only steps with such late deliveries change.

## Test

`RegressionTest.StepWaitsForTheActivationOfAWriteThatIsDeliveredAfterItsTimeout`, with the seed's saved scenario.
