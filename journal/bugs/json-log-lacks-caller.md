# The JSON log lost the caller's name

**Found by** an independent model-run test of access control.

The span had the field `name`, which in JSON is also the key of the span's own name, so parsers kept `"caller"`. The field is now `certificate_name`, also in the text format.

**Test.** `tenant_requests.caller_name_in_json_log`.
