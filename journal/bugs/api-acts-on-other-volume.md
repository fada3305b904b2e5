# An API request for one volume deleted or recovered another

## Found by

An independent model-run test of data integrity.

## Symptom

A POST to `/v1/volumes/scratch/...?id=` with the version or plan of `production` acted on `production`. `DELETE
...?volume_id=` ignored the key, and `scrub` ignored `?id=`.

## Cause

The handlers dropped the id, and nothing compared the name with the body. Query structs accepted unknown keys.

## Fix

A command's and an abandonment's volume must have the path's name and the query's id, by the cached catalog or the hosts'
configs. A recovery plan proves its name by its [new id](recovery-with-existing-id.md). One middleware refuses each query
key that the OpenAPI document does not declare.

## Test

`request_whose_body_is_for_another_volume_is_refused` and `unknown_query_key_is_refused` in qvol-admin, and
`api.body_of_other_volume`.

## Cost

A command for a volume that the cached catalog lacks asks all hosts first. Callers that sent extra query keys get 400.

## Rejected or left open

`deny_unknown_fields` does not work, because several extractors share one query string.
