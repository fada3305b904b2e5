# Some API errors lacked `kind` and `message`

## Found by

An independent model-run test of the operator's tools.

## Symptom

An unknown path, a wrong method and `%ff` in a path gave an empty or plain body.

## Cause

Those were the router's own rejections.

## Fix

Fallback handlers, and one extractor for the name. A wrong method gets 400.

## Test

`errors_of_the_router_have_a_kind` in qvol-admin, and `api.errors_have_kind_and_message`.

## Cost

None.
