// A FUSE file system with one in-memory file, `disk`, to back a loop device with a volatile write cache.
// Usage: volatile_disk MOUNT_POINT SIZE_BYTES. The file `control` reads as 1 after a cut, and takes these commands:
//   cut          reverts a random subset of the sectors written since the last flush, and fails all requests
//   cut_at N     cuts when data that starts with "........" is about to reach sector N; everything before it does.
//                Up to 8 sectors can be given
//   restore      ends `cut`
//   read_error N fails N of 1000 reads
//   write_error N   fails all writes if N is 1
//   flush_error N   fails N of 1000 flushes, each of which reverts writes as `cut` does
//   flush_error_after N   fails the first flush after a write at sector N, likewise
//   bad_start N, bad_end N   the sectors whose reads fail, until a write touches them
//   io_delay N   delays each read and write by N microseconds
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <errno.h>
#include <fuse3/fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

struct undo_record {
  struct undo_record *previous;
  size_t offset, length;
  char old_data[];
};
static char *disk;
static size_t disk_size;
static struct undo_record *undo_log;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static volatile int has_write_errors, flush_error_rate, flush_error_sector = -1, must_fail_flush;
static volatile int is_cut, read_error_rate, io_delay, bad_start, bad_end, cut_sectors[8],
    cut_sector_count;

static int is_disk(const char *path) { return !strcmp(path, "/disk"); }
static int has_bad_sector(off_t offset, size_t length) {
  return offset < bad_end * 512L && offset + length > bad_start * 512L;
}
static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *info) {
  memset(status, 0, sizeof *status);
  status->st_nlink = 1;
  if (!strcmp(path, "/"))
    status->st_mode = S_IFDIR | 0700;
  else if (is_disk(path) || !strcmp(path, "/control")) {
    status->st_mode = S_IFREG | 0600;
    status->st_size = is_disk(path) ? disk_size : 0;
  } else
    return -ENOENT;
  return 0;
}
static int open_file(const char *path, struct fuse_file_info *info) {
  info->direct_io = 1;
  return 0;
}
static int read_file(const char *path, char *buffer, size_t length, off_t offset,
                     struct fuse_file_info *info) {
  if (!is_disk(path)) {
    buffer[0] = '0' + is_cut;
    return offset == 0;
  }
  if (offset >= disk_size)
    return 0;
  if (io_delay)
    usleep(io_delay);
  if (is_cut || has_bad_sector(offset, length) || random() % 1000 < read_error_rate)
    return -EIO;
  if (offset + length > disk_size)
    length = disk_size - offset;
  pthread_mutex_lock(&mutex);
  int result = is_cut ? -EIO : (int)length;
  memcpy(buffer, disk + offset, length);
  pthread_mutex_unlock(&mutex);
  return result;
}
static void clear_undo_log(int must_revert) {
  int mode = random() % 4;
  while (undo_log) {
    struct undo_record *record = undo_log;
    // 0 reverts the write, 1 keeps it, and 2 tears it by sector.
    int outcome = mode == 0 ? 0 : random() % (mode == 1 ? 2 : 3);
    for (size_t at = 0; must_revert && at < record->length; at += 512)
      if (outcome == 0 || (outcome == 2 && random() % 2))
        memcpy(disk + record->offset + at, record->old_data + at, 512);
    undo_log = record->previous;
    free(record);
  }
}
static int write_file(const char *path, const char *buffer, size_t length, off_t offset,
                      struct fuse_file_info *info) {
  if (!is_disk(path)) {
    char text[64] = {0}, command[64];
    int value = 0;
    memcpy(text, buffer, length < 63 ? length : 63);
    sscanf(text, "%s %d", command, &value);
    pthread_mutex_lock(&mutex);
    if (!strcmp(command, "cut")) {
      is_cut = 1;
      clear_undo_log(1);
    }
    if (!strcmp(command, "restore"))
      is_cut = 0;
    if (!strcmp(command, "read_error"))
      read_error_rate = value;
    if (!strcmp(command, "write_error"))
      has_write_errors = value;
    if (!strcmp(command, "flush_error"))
      flush_error_rate = value;
    if (!strcmp(command, "flush_error_after"))
      flush_error_sector = value;
    if (!strcmp(command, "cut_at") && cut_sector_count < 8)
      cut_sectors[cut_sector_count++] = value;
    if (!strcmp(command, "bad_start"))
      bad_start = value;
    if (!strcmp(command, "bad_end"))
      bad_end = value;
    if (!strcmp(command, "io_delay"))
      io_delay = value;
    pthread_mutex_unlock(&mutex);
    return length;
  }
  if (io_delay)
    usleep(io_delay);
  if (offset + length > disk_size || length % 512)
    return -EINVAL;
  if (has_write_errors)
    return -EIO;
  pthread_mutex_lock(&mutex);
  for (int i = 0; i < cut_sector_count; i++) {
    long kept_length = cut_sectors[i] * 512L - offset;
    if (kept_length < 0 || kept_length >= length || memcmp(buffer + kept_length, "........", 8))
      continue;
    clear_undo_log(0);
    memcpy(disk + offset, buffer, kept_length);
    cut_sector_count = 0;
    is_cut = 1;
  }
  int result = is_cut ? -EIO : (int)length;
  if (result > 0) {
    struct undo_record *record = malloc(sizeof *record + length);
    *record = (struct undo_record){undo_log, offset, length};
    memcpy(record->old_data, disk + offset, length);
    undo_log = record;
    if (has_bad_sector(offset, length))
      bad_end = 0;
    if (offset == flush_error_sector * 512L) {
      flush_error_sector = -1;
      must_fail_flush = 1;
    }
    memcpy(disk + offset, buffer, length);
  }
  pthread_mutex_unlock(&mutex);
  return result;
}
static int sync_file(const char *path, int is_data_only, struct fuse_file_info *info) {
  pthread_mutex_lock(&mutex);
  int result = is_cut || must_fail_flush || random() % 1000 < flush_error_rate ? -EIO : 0;
  must_fail_flush = 0;
  clear_undo_log(result != 0);
  pthread_mutex_unlock(&mutex);
  return result;
}
int main(int argc, char **argv) {
  disk_size = strtoull(argv[2], 0, 0);
  disk = mmap(0, disk_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1,
              0);
  srandom(time(0) ^ getpid());
  struct fuse_operations operations = {.getattr = get_attributes,
                                       .open = open_file,
                                       .read = read_file,
                                       .write = write_file,
                                       .fsync = sync_file};
  char *arguments[] = {argv[0], "-f", argv[1]};
  return fuse_main(3, arguments, &operations, 0);
}
