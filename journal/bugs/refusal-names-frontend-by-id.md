# A refusal names a guest's `qvol attach` only by its id

**Found by** an independent model-run test that followed the manual.

**Symptom.** `volume delete` says "it is attached on 8cd140db0c85334a", an id that `host list` lacks. `volume show` has the host's name.

**Cause,** from reading. The refusal looks the id up among the catalog's hosts, which include no frontend.

**Open.** No fix was tried. Proposed: use the name that `volume show` prints.

**Test.** `misleading_reports.refusal_names_frontend_host`, an expected failure.
