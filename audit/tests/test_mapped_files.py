"""The reader of checkpoints."""

import struct
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from mapped_files import BLOCK_BYTES, FRAME_PREFIX, LAYOUT_TAG, read_roots


class ReadRootsTest(unittest.TestCase):
    def test_replica_id_that_looks_like_the_start_of_the_layout(self):
        extensions, root_fields = b'{"features":[]}', bytes([0, 0, 0, 0, 0, 7, 0])
        remaining_length = 6 + len(root_fields) + len(extensions)
        replica = bytes([LAYOUT_TAG, remaining_length, 9, 9, 9, 9, 9, 9])
        layout = b"\1" + replica + root_fields + extensions
        body = bytes([1, LAYOUT_TAG, len(layout)]) + layout
        prefix = FRAME_PREFIX.pack(0, b"qvol", 9, FRAME_PREFIX.size + len(body), 0)
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "mapped").mkdir()
            for copy in range(2):
                path = Path(directory, f"mapped/checkpoint-{copy}")
                path.write_bytes((prefix + body).ljust(BLOCK_BYTES, b"\0"))
            [root] = read_roots(Path(directory))
        self.assertEqual(struct.pack("<Q", root.replica), replica)
        self.assertEqual(root.data_block_count, 7)

    def test_checkpoint_that_is_replaced_between_two_reads(self):
        def encode_checkpoint(root_count):
            roots = (bytes(8) + bytes([0, 0, 0, 0, 0, 7, 0])) * root_count
            layout = bytes([root_count]) + roots + b'{"features":[]}'
            body = bytes([1, LAYOUT_TAG, len(layout)]) + layout
            length = FRAME_PREFIX.size + len(body)
            return FRAME_PREFIX.pack(0, b"qvol", 9, length, 0) + body

        old, new = encode_checkpoint(0), encode_checkpoint(2)
        blocks = [old, new, b"", new, new, b""]
        with mock.patch("mapped_files.read_blocks", side_effect=blocks):
            self.assertEqual(len(read_roots(Path())), 2)
