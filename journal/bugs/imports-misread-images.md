# Imports stored zeroes or a container's bytes

**Found by** three independent model-run tests of backups.

**Symptom.** An import exited with 0 for a qcow2 or VMDK file that ended within its last cluster, a differencing VHD, a fixed VHD, a compressed image, and a raw disk that began with a qcow2 header.

**Cause.** QEMU's probe falls back to raw. `qemu-img check` accepts a short last cluster, and reports a lost table as leaks. QEMU reads a differencing VHD as a dynamic one.

**Fix.** Nothing is probed: the format comes from `--format`, the suffix or an export's labels. Leaks fail the check. Each file that holds data, also a trusted backing file or extent, must reach the end
of what its tables list, compressed clusters included. A VHD or VMDK file whose parent QEMU does not open is refused.

**A wrong first fix** required a compressed cluster's whole last sector, and so refused the files of QEMU's backup jobs, which are not padded. An independent model-run test found that.
Such a cluster must now read the same with two different paddings.

**Cost.** A file such as `cloud.img` needs `--format`, and one with harmless leaks needs `qemu-img check -r leaks`.

**Tests.** The cases of `foreign_images`.
