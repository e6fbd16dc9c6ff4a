# A package built under umask 027 hid its files

Found by an independent test.

## Symptom

Only root could read the installed scenarios, documents and libfabric provider.

## Cause

CPack creates the package's directories with the builder's umask.

## Fix

`make package` runs it under umask 022.

## Test

tests/system/install/check-installation builds the package under umask 027.
