# Tests failed now and then on a busy machine

**Found by** a full CI run beside other builds. They were faults of the tests.

| Test | Cause | Replacement |
|---|---|---|
| `stock_rustls_follows_records_key_updates_and_close` | Its client answered every control frame with a pong. A slow run gets an echo request, and the host rightly closed for "a pong answers no ping" | The client answers each frame by its kind. With 12 runs at once on one core, 3 of 180 failed before, and 0 of 720 after |
| `thread_backend_writes_restarts_discards_and_deletes` | By reading: it allowed 8 s for a dropped disk's lock, to catch idle workers that are never stopped. A worker's last sync also holds the lock, and the disk was shared. It was seen once | The life cycles wait up to 120 s. `idle_worker_of_a_dropped_disk_releases_the_lock` keeps the 8 s, with no request running |
| `paths::attach_avoids_a_path_that_drops_large_requests` | It had 28% of its rate once, with one change of route and no warning, so probably the shared disk was busy. 60 runs at load averages of 70 to 200 had at least 92%. Beside a write of 1.5 GB, two runs had 60 and 78%, and two on tmpfs 101 and 104% | The tests of paths keep their files in memory. Their limits are the same |
