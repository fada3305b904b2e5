# A refusal names a guest's `qvol attach` only by its id

**Found by** an independent model-run test that followed the manual.

**Symptom.** `volume delete` says "it is attached on 8cd140db0c85334a", an id that `host list` lacks. `volume show` has the host's name.

**Cause.** The controller looks the id up among the catalog's hosts, which include no frontend.

**Fix.** The node that passes a command's refusal on asks the frontend's rendezvous hosts for its name, as `volume show` does. They learn it within 2 s of its start.

**Cost.** Such a refusal takes up to 200 ms longer.

**Test.** `misleading_reports.refusal_names_frontend_host`.
