# A CA rotation strands `qvol attach` with a host's certificate

Found by an independent model-run test of upgrades. On a retired host, the frontend was in no list, so the rotation ended and its guest hung.

Such a frontend now names its trusted CAs in its hello (wire version 3), and reconnects when they grow. The rotation judges it like a host. Listing it like other clients was
rejected: hosts get certificates of the new CA only after `activate`, which would wait for ever.

Test: the case `maintenance.rotation_beside_attach_with_host_certificate`. No test shows the wait ending after that host's join.
