/* Preloaded into a node. pread, by which tables are read, waits for as long as the file $HANG_READS exists. And while
   the file $FAIL_READS exists, reads of the engine's files fail: all of them, or if it holds "INODE OFFSET", those of
   that byte of that file. While $GARBLE_READS exists too, such reads do not fail but give zeros. fdatasync waits for as
   long as $HANG_SYNCS exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(int fd, size_t count, off_t offset) {
    char link[64], path[4096] = {0};
    unsigned long long inode, bad;
    struct stat file;
    FILE *order = fopen(getenv("FAIL_READS"), "r");
    if (!order) return 0;
    int is_one_byte = fscanf(order, "%llu %llu", &inode, &bad) == 2;
    fclose(order);
    if (is_one_byte) return !fstat(fd, &file) && file.st_ino == inode && offset <= bad && bad < offset + count;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/db-");
}

static ssize_t read_at(int fd, void *buffer, size_t count, off_t offset) {
    if (!fails(fd, count, offset)) return syscall(SYS_pread64, fd, buffer, count, offset);
    if (access(getenv("GARBLE_READS"), F_OK) == 0) {
        ssize_t read = syscall(SYS_pread64, fd, buffer, count, offset);
        if (read > 0) memset(buffer, 0, read);
        return read;
    }
    errno = EIO;
    return -1;
}

int fdatasync(int fd) {
    while (access(getenv("HANG_SYNCS"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, fd);
}

ssize_t pread64(int fd, void *buffer, size_t count, off64_t offset) { return read_at(fd, buffer, count, offset); }

ssize_t pread(int fd, void *buffer, size_t count, off_t offset) {
    while (access(getenv("HANG_READS"), F_OK) == 0) usleep(10000);
    return read_at(fd, buffer, count, offset);
}

/* Takes half a second while $SLOW_SYNCS exists. */
int fsync(int file) {
    if (access(getenv("SLOW_SYNCS"), F_OK) == 0) usleep(500000);
    return syscall(SYS_fsync, file);
}
