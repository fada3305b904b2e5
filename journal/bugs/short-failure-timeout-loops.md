# An accepted `failure_timeout` caused a takeover loop

## Found by

An independent model-run test of the operator's procedures.

## Symptom

With 200 ms, an unused volume had over 50 epochs in 20 s.

## Cause

The minimum was below the 250 ms between two leases.

## Fix

The minimum is 500 ms.

## Test

`config.rs` in qvol, and `configuration.short_failure_timeout`.

## Cost

A config with a lower value must be changed.
