# Probes failed every step for a link that only some steps use

Found by an independent test of the first version of the probes.

## Symptom

With ECMP, a dead link of a block with `every = 600` gave 95.6% where 8.3% is lost. An outage during a step's computation gave a restart although it met no packet.

## Cause

A failure's span applied to all steps, and to any outage between a step's start and end.

## Fix

Each set of blocks has its own survey. An outage must meet a busy period of a resource that it covers, both in the timeline and for the phase of its probe.

A further independent test found two errors in that fix. Only a flap's first outage in a step was compared with the busy periods, and the probes of steps that are never consecutive omitted all other incidents,
so they missed failures that take two faults. Every outage is now compared, and the step before an incident is then a probe of its own.
It also showed that a random phase can move a short outage onto another block. With a fixed `step_period`, probes now take the phase of the schedule. After a restart, or with `compute_time`, the phase can still differ.

## Test

`HashedLinkForecastTest`, `JointFailureForecastTest`.
