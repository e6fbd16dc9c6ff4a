# Expedited data made healthy NICs suspects

Found by an independent test of the expedited retransmissions.

## Symptom

Five runs of a skewed all-to-all without faults confirmed 12 NICs as slow or delayed.

## Cause

The bound on a packet's wait took all data for one queue, but expedited data passes the data that waits.

## Fix

The log marks expedited stripes, and their bytes count with the headers that pass a packet.

## Test

`SuspectsScaleTest.test_expedited_data_makes_no_healthy_nic_slow`.
