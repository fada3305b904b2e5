# Omitted options granted the most

**Found by** an independent model-run test that followed the README and the docs as a new operator.

| Symptom | Fix | Test |
|---|---|---|
| Renewing a tenant's certificate without `--tenant` made it the operator's | `cert issue` needs `--tenant` or `--all-tenants` | `default_access.renewal_without_tenant_option` |
| The operator's clone of a shared image belonged to the image's tenant, who could delete it | A clone inherits no tenant | `a_tenant_clones_a_shared_image_and_nothing_else_of_its_volume` |
| Every local user could read and write the volumes of `qvol dev up` over TCP | Its config allows no network | `default_access.dev_cluster_refuses_plain_tcp` |
| `bench` and `check` destroyed a volume's data | A run that writes needs `--overwrite` | `nothing_is_written_without_the_overwrite_option` |
| A node that could not pin its disk served from it, and an `mv` on all hosts lost about 100 of 460 acknowledged writes | `--require-pin` is true by default. "Pin if permitted" is deleted | `pinned_directories.unprivileged_node_waits_for_pin` |
| `--json` hid warnings, such as that of a mistyped serial | Warnings always go to standard error | `default_access.mistyped_serial_with_json` |

**Cause.** Each default was the most convenient one.

**Rejected.** Comparing a renewal with the earlier certificate fails on another machine, or under another name. Refusing only the volumes that hold data needs block status, which not every NBD server has.

**Cost.** Scripts need the new options. A node without the package's units needs root, `qvol pin --watch` or `--require-pin false`.
The first fix let a reload take such a node's disks out of service, as an independent model-run test found. The reload is now refused (`pinned_directories.upgrade_of_unprivileged_node`).
