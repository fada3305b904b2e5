"""An import either stores the disk that an image holds, or refuses the file."""

import gzip
import itertools
import os
import random
import struct
import uuid

from harness.blocks import KIB, MIB, overwrite_file
from harness.dev_cluster import DevCluster
from harness.processes import create_directory, run_command
from harness.snapshots import read_export
from harness.verdicts import check_promise, register_case

INVALID = 2
VHD_OPTIONS, VHD_DIFFERENCING_TYPE = "-Ovpc -oforce_size=on", 4
VDI_PARENT_UUID_OFFSET = 0x1A8


class Images:
    def __init__(self):
        self.cluster, self.directory = DevCluster(3), create_directory()
        self.names = (f"disk{index}" for index in itertools.count())
        # Compressible, and without a zero byte.
        self.content = bytes(random.Random(1).choices(range(1, 17), k=2 * MIB))
        (self.directory / "source.raw").write_bytes(self.content)

    def write_image(self, name, options):
        paths = self.directory / "source.raw", self.directory / name
        run_command("qemu-img", "convert", "-fraw", *options.split(), *paths)
        return paths[1]

    def try_import(self, path, options=""):
        """Returns the exit code. After a success, the volume must be exact."""
        name = next(self.names)
        result = self.cluster.try_cli(f"volume import {name} {path} {options}")
        check_promise(
            result.returncode != 0 or read_export(self.cluster, name) == self.content,
            f"wrong data after: {result.text}",
        )
        return result.returncode


@register_case()
def truncated_last_cluster():
    images = Images()
    for name, options in [
        ("plain.qcow2", "-Oqcow2"),
        ("large.qcow2", "-Oqcow2 -ocluster_size=2M"),
        ("version2.qcow2", "-Oqcow2 -ocompat=0.10"),
        ("subclusters.qcow2", "-Oqcow2 -oextended_l2=on"),
        ("zlib.qcow2", "-Oqcow2 -c"),
        ("zstd.qcow2", "-Oqcow2 -c -ocompression_type=zstd"),
        ("sparse.vmdk", "-Ovmdk"),
        ("stream.vmdk", "-Ovmdk -osubformat=streamOptimized"),
        ("dynamic.vhd", VHD_OPTIONS),
        ("fixed.vhd", f"{VHD_OPTIONS},subformat=fixed"),
        ("disk.vhdx", "-Ovhdx"),
        ("disk.vdi", "-Ovdi"),
        ("disk.qed", "-Oqed"),
    ]:
        path = images.write_image(name, options)
        assert images.try_import(path) == 0, name
        for missing_bytes in 600, 20 * KIB, 20 * KIB:
            os.truncate(path, path.stat().st_size - missing_bytes)
            images.try_import(path)


@register_case("zlib", "zstd")
def compressed_file_without_padding(compression):
    """Unlike `qemu-img convert`, a backup job ends the file with the last compressed byte."""
    images = Images()
    path, options = images.directory / "disk.qcow2", f"-ocompression_type={compression}"
    run_command("qemu-img", "create", "-fqcow2", options, path, len(images.content))
    images.content = images.content[: 64 * KIB] * 32
    source = images.directory / "source.raw"
    writes = (f"-cwrite -c -s {source} {64 * index}k 64k" for index in range(32))
    run_command("qemu-io", *writes, path)
    file_bytes = path.stat().st_size
    assert file_bytes % 512 > 16
    check_promise(images.try_import(path) == 0, "the whole file is refused")
    os.truncate(path, file_bytes - 16)
    assert images.try_import(path) == INVALID


@register_case()
def qcow_ends_before_table():
    images = Images()
    images.content *= 2
    (images.directory / "source.raw").write_bytes(images.content)
    path = images.write_image("disk.qcow", "-Oqcow")
    assert images.try_import(path) == 0
    os.truncate(path, path.stat().st_size - 2 * MIB - 4 * KIB)
    assert images.try_import(path) == INVALID


@register_case()
def truncated_referenced_files():
    images = Images()
    base = images.write_image("base.qcow2", "-Oqcow2")
    overlay, data = images.directory / "overlay.qcow2", images.directory / "data"
    run_command("qemu-img", "create", "-fqcow2", "-Fqcow2", "-b", base, overlay)
    flat = images.write_image("a.vmdk", "-Ovmdk -osubformat=monolithicFlat")
    split = images.write_image("b.vmdk", "-Ovmdk -osubformat=twoGbMaxExtentSparse")
    for path, referenced_path in [
        (overlay, base),
        (images.write_image("external.qcow2", f"-Oqcow2 -odata_file={data}"), data),
        (flat, flat.with_name("a-flat.vmdk")),
        (split, split.with_name("b-s001.vmdk")),
    ]:
        assert images.try_import(path, "--trust-references") == 0, path
        os.truncate(referenced_path, referenced_path.stat().st_size - 600)
        assert images.try_import(path, "--trust-references") == INVALID, path


@register_case()
def images_without_their_parent():
    images = Images()
    vhd = images.write_image("child.vhd", VHD_OPTIONS)
    footer = bytearray(vhd.read_bytes()[:512])
    struct.pack_into(">II", footer, 60, VHD_DIFFERENCING_TYPE, 0)
    struct.pack_into(">I", footer, 64, ~sum(footer) & 0xFFFF_FFFF)
    for offset in 0, vhd.stat().st_size - len(footer):
        overwrite_file(vhd, offset, bytes(footer))
    vmdk = images.write_image("child.vmdk", "-Ovmdk")
    vmdk.write_bytes(vmdk.read_bytes().replace(b"CID=ffffffff", b"CID=12345678"))
    split = images.write_image("split.vmdk", "-Ovmdk -osubformat=twoGbMaxExtentSparse")
    for path in vhd, vmdk, split.with_name("split-s001.vmdk"):
        exit_code = images.try_import(path, "--trust-references")
        check_promise(exit_code == INVALID, f"{path.name} has {exit_code=}")


@register_case()
def virtualbox_images_without_their_parent():
    """VirtualBox leaves `parentCID` at ffffffff, and names a parent by its UUID."""
    images = Images()
    for subformat in "monolithicSparse", "streamOptimized", "twoGbMaxExtentSparse":
        path = images.write_image(
            f"{subformat}.vmdk", f"-Ovmdk -osubformat={subformat}"
        )
        content = path.read_bytes()
        text_end = (content + b"\0").index(b"\0", content.index(b"parentCID"))
        for parent_id, expected_code in (0, 0), (0xA, INVALID):
            line = f'ddb.uuid.parent="{uuid.UUID(int=parent_id)}"\n'
            overwrite_file(path, text_end, line.encode())
            exit_code = images.try_import(path, "--trust-references")
            check_promise(exit_code == expected_code, f"{path.name} has {exit_code=}")
    path = images.write_image("child.vdi", "-Ovdi")
    overwrite_file(path, VDI_PARENT_UUID_OFFSET, uuid.UUID(int=0xA).bytes)
    assert images.try_import(path) == INVALID


@register_case()
def format_is_never_guessed():
    images = Images()
    path = images.write_image("disk.img", "-Oqcow2")
    assert images.try_import(path, "--format qcow2") == 0
    for name in "disk.qcow2.gz", "compressed.qcow2":
        path.with_name(name).write_bytes(gzip.compress(path.read_bytes()))
        assert images.try_import(path.with_name(name)) == INVALID
    # A raw disk to which its guest has written an image.
    os.truncate(path, 4 * MIB)
    images.content = path.read_bytes()
    assert images.try_import(path) == INVALID
    assert images.try_import(path.rename(path.with_suffix(".raw"))) == 0
